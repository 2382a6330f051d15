# `recover` loses the ids that an upgraded mirror has, if one on 0.4.0 answers sooner

State: fixed

**Found by** a model's independent test of [the fix that put ids in roots](new-new-id-refused-for-good-after-recover.md).

**How it showed** With an upgraded mirror 30 ms away and one on 0.4.0 at hand, 112 of 120 used ids landed again after a recovery from a backup.

**Cause** No server was asked for a root that another had given, even without its ids.

**Fix** Once any root shows that ids are in use, a root without them is asked of the other upgraded servers too. Until then it is asked of eight of them.

The first fix asked none until then. The tester showed that it lost every id if no server's newest root had any.

**Test** `TestARecoveryGetsTheIDsThoughAMirrorWithoutThemAnswersFirst`, and `TestARecoveryGetsEarlierIDsThoughNoNewestRootHasAny`, each seen to fail without its fix. The tester's scripts pass.

**Cost** Every upgraded server may be asked for each later root that has no ids, which makes `recover` slower beside distant mirrors. If those eight all got their roots through relays on 0.4.0, the ids are lost as in [bug 46](046-id-lands-twice-after-recover.md).

**For the changelog** Nothing: no release had it.
