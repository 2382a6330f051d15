# A spreading stage demotes the strong relays

State: fixed

**Found by** a model, in the statuses of a release day on 217 real mirrors. No release has it.

**How it showed** Four seconds after the stage began, the median rating of one region's gigabit relays had fallen from 38 to 3 MB/s, and its holders from eight to three. It took the stage at 2 MB/s for 25 s,
where the others had 20. After a fault a second region did the same, and 100 Mbit/s relays became holders.

**Cause** Mirrors reported what they saw of their relays during a stage as during a version. But a relay sends a stage last, slows it on purpose, and gets it only at the pace of the holders.

**Fix** A stage's bytes, waits and laggards are left out of the report.

**Test** `TestAStageIsLeftOutOfTheReportThatRatesRelays`, seen to fail without the fix.

**Cost** A relay that is slow only with stages keeps its place. Its followers still pass it over, for a few seconds at a time.
