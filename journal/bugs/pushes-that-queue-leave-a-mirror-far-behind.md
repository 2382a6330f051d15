# Pushes that queue leave a mirror far behind

State: fixed

**Found by** a model that traced why a 10 MB publish each second left a region 11 s behind, on real machines with 0.8.0.

**How it showed.** A mirror on 50 Mbit/s, with 10 MB replaced every 1.1 s, was up to 8.4 s behind. 0.7.0, which only asked, stayed within 3.6 s.

**Cause.** Nothing could skip a bundle. One that waited its turn was judged slow and given up. The lanes then opened again at once, and later bundles took the link from the requests for the lost one, until they were given up too.

**Fix.** A mirror is either pushed to or asks, and not both. A bundle's clock starts at its turn. A mirror that has let large bundles queue gives them up, closes its lanes, and asks for the newest version until it has caught up.
The origin also [paces large bundles](../steps.md) to what 100 Mbit/s carries, so that most mirrors never come to that. The case's worst lag is now 3.9 s.

**Test.** `TestAMirrorSkipsThePushesThatItsLinkCannotCarry` in `internal/mirror`, and `TestAStepLeavesOutWhatItsOwnVersionsReplace` in `internal/origin`. Both failed before.

**Cost.** While changes keep coming at over 8 MB/s, a version waits up to 1.5 s for its step, also for mirrors that could have had it sooner. A relay that is catching up pushes nothing to its followers.

**What failed.**

- Telling the feeders to stop the superseded bundle, with the lanes left open. Its bytes were in the sockets already, so the next note came late, and the test's worst lag was 9.7 s, against 3.4 with the lanes closed.
- Noting a feeder on a push that had ended raced with the reading of its accounts. Only CI ran those tests under the race detector.
- Opening the lanes once the mirror was under a second behind. It was then still asking, and the case took 4.7 and 5.3 s.
- The test first failed one run in five under load, which was the product's fault. The next note was behind 0.33 s of the last bundle's parity, and the sync waited only 0.3 s for it. It now waits while shreds keep coming, for up to a second.
