# What is only at the end of an old node's log never returns

State: fixed

**Found by** a model that read what old nodes give back.

**How it showed.** All three nodes died just after an acknowledgement, and one follower's disk survived. A staged revision never came back from it. A version did, but without its `--id`, which then landed twice.

**Cause.** The follower never heard that the entry was committed. It listed versions from the end of its log, but gave its stages and its checkpoint only as applied.

**Fix.** It applies those entries to a copy of its state, and gives that copy's stages. A new call, `left-behind/tail`, gives the ids, endings and reverts that they add. The first fix covered only the stages, and the tester's second form showed the rest.

**Test.** `TestARevisionReturnsThoughItsLeaderDiedBeforeItSaidThatItWasCommitted` and `TestAJobThatIsOnlyAtTheEndOfAnOldNodesLogDoesNotLandAgain`. The case passes in both forms.

**Cost.** Such a node copies its state for each of those calls. A revision that was never acknowledged can come back too, in a suspended stage.
