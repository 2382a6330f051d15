# `recover` loses the ids that an upgraded mirror has, if one on 0.4.0 answers sooner

State: fixed

**Found by** a model's independent test of [the fix that put ids in roots](new-new-id-refused-for-good-after-recover.md).

**How it showed** With an upgraded mirror 30 ms away and one on 0.4.0 at hand, 112 of 120 used ids landed again after a recovery from a backup.

**Cause** No server was asked for a root that another had given, even without its ids.

**Fix** Once any root shows that ids are in use, a root without them is asked of the other servers too.

**Test** `TestARecoveryGetsTheIDsThoughAMirrorWithoutThemAnswersFirst`, seen to fail without the fix. The tester's script passes.

**Cost** Every server may be asked for each later root that has no ids, which makes `recover` slower beside distant mirrors. If the last 1,000 requests had no id, earlier ones may still be missed in this way.

**For the changelog** Nothing: no release had it.
