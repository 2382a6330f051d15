# `recover` ignores a later version that the state folder has seen

State: fixed

**Found by** a model, as a lead from its independent test of this round's fixes.

**How it showed** On a backup that knew of no mirror, `recover` dropped acknowledged versions, though the machine's state folder had their signed root.

**Cause** That root was used only to confirm the log's own versions.

**Fix** If no server that answered has that version, `recover` refuses until a mirror is named, or `--without acknowledged-versions` or `--up-to` is given.
The report says which were lost. At first [it didn't ask once a server had been given up](new-given-up-server-hides-acknowledged.md).

**Test** `TestASecondRecoveryDropsNoVersionInSilence` and `TestAPublishThatWaitsThroughARecoveryComparesAgain`, seen to fail with the fix taken out. Two other tests that lose a version on
purpose now give the flag.

**Cost** One more refusal.

**For the changelog** `recover` refuses to drop a version that this machine has seen, until you name a mirror that has it or add `--without acknowledged-versions`.
