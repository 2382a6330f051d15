# A long publish is decided again with the head locked

State: fixed

**Found by** a model's independent test of the fix for bug 83. 0.4.0 has it too.

**How it showed** Other publishes waited 12 s beside an import of 2 million entries, and 19 s beside 340 MB of changes that changed nothing. Revoking the long publish's key didn't end the wait.

**Cause** If another publish lands first, `refresh` in `origin/publication.go` applies the whole stream of changes again, while it holds the head's lock.

**Fix** The lock is now a turn that ends after 100 ms, and a long publish is [carried over to the head](../group-commit.md#a-large-publish). This page once said that a fix needed stamps
outside the manifests. A stamp from the near future does as well.

**Test** `TestAnOvertakenPublishHoldsUpNobody`, which was an expected failure; `TestAPublishThatStallsInItsTurnHoldsUpNobody`; `TestARebaseAgreesWithAFreshJudgement`.

**Cost** Those who keep changing the long publish's own paths still wait for it.
