# A survivor that knows of a recovery tells nobody who asks

State: fixed

**Found by** a model's independent test of [the survivor's vote](new-fenced-survivor-still-votes.md), in two ways. 0.4.0 has both.

**How it showed** Three lost nodes of five came back before the recovered node was started. They acknowledged publishes for a second, which were lost, though all reached the survivor.
And a second `recover` without `root.key.lists` used the first one's numbers again, though a survivor that gave its log knew of it.

**Cause** Such a node only pushed the recovery's key list to its peers, once a second. Those who asked got the lists of its own chain.

**Fix** It gives that list for `/keys/N?fence`. Publishers, nodes and `recover` ask so. A new leader that misses a member asks the members before it takes calls, while it asks the mirrors.

**Test** `TestAMajorityThatComesBackAsksTheSurvivorBeforeItLeads`, `TestASurvivorGivesTheRecoverysListOnlyToThoseWhoAskForAFence` and
`TestARecoveryReusesNoNumberOfOneThatOnlyAnotherSurvivorKnowsOf`, each seen to fail without the fix. The tester's scripts pass.

**Cost** A query that released servers ignore. A change of leader takes up to half a second longer while a member has been silent for over 3 s. A survivor on 0.4.0 still tells nobody who asks.

**What failed, and wrong guesses** Giving the list at plain `/keys/N` would reach released publishers too. But the recovery may be abandoned, and a cache or reader would keep its list for good.

**For the changelog** Old nodes, their publishers and a later `recover` now learn of a recovery from any survivor that it stopped.
