# A long publish is decided again with the head locked

State: partly fixed (a revocation ends the wait; otherwise others still wait for one pass over its changes)

**Found by** a model's independent test of the fix for bug 83. 0.4.0 has it too.

**How it showed** Other publishes waited 12 s beside an import of 2 million entries, and 19 s beside 340 MB of changes that changed nothing. Revoking the long publish's key didn't end the wait.

**Cause** If another publish lands first, `refresh` in `origin/publication.go` applies the whole stream of changes again, while it holds the head's lock.

**Fix** That pass now checks the publisher's grant at each change, and ends in a refusal once the key is revoked. A takedown waits for the same lock, and a revocation doesn't.

The wait itself remains. Each changed entry carries its version's stamp, which must be later than the head's, so no manifest of the first pass can be kept. The long publish thus needs one
whole pass in which nothing else lands. A pass without the lock succeeds only if nobody publishes meanwhile, which is just when the lock would have held up nobody, and otherwise it starves.
A pass over only the changes that took effect would be short for the 340 MB, but wrong: one that changed nothing may conflict with the new head, or overwrite it. A full fix needs stamps that are not part of the manifests.

**Test** `TestARevocationEndsAnOvertakenPublishsSecondPass`, seen to fail without the fix. `TestKnownAnOvertakenPublishHoldsUpNobody` shows what remains, and so does the tester's script with `HOW=links`.

**Cost** One lookup for each change of a second pass.

**For the changelog** Known issue: a publish with millions of changes that another overtakes can hold up other publishes and takedowns for tens of seconds. Revoking its key now ends that.
