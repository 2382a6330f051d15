# 19. A rehearsed or abandoned `recover` blocks `rotate`, and makes the next one drop versions

State: fixed

**Found by** a model's independent test of 0.4.0.

**How it showed** After a killed or rehearsed `recover`, `rotate` said that the origin had lost data, and a real recovery passed over every later version in
silence.

**Cause** `root.key.lists` was written before the log was replaced, and each list in it counted as in force.

**Fix** It is written after the log, and before anything by which the list could be seen. A recovery that no server knows of, and that would cost a version,
makes `recover` refuse. The operator then says that its node never started (`--abandon-list N`, also on `rotate`), or gives the versions up. A list that a
server has, or a rotation's, can't be abandoned. A rotation that got no answer is noted too, and counts unless the old key went on signing.

**Test** `TestARehearsedRecoveryCanBeAbandoned`, `TestASecondRecoveryDropsNoVersionInSilence`, both seen to fail with the fix taken out, and
`TestARotationWithNoAnswerCountsUnlessTheOldKeyWentOn`. The cases abandoned-recover-blocks-rotate and second-recover-ignores-mirror-silently pass; with
`REHEARSE=1` the first needs the flag.

**Cost** `root.key.lists` gains a field, which 0.4.0 ignores.

**What failed, and wrong guesses** Dropping such a list without asking was weighed. But a real recovery whose servers are all out of reach looks the same, and
its readers would be left on a fork of the key chain.

**For the changelog** If `rotate` is blocked by a `recover` that was only tried out, give it the `--abandon-list` that it names.
