# Unfinished changes

These drafts are not in the product. Apply one with `git apply -3`, and delete it once it has landed.

## coded-push.patch

It is against `63e700bc`, and [its page](../../coded-push.md) has the numbers. It improves p50 and p90, but p99 was worse in seven paired runs of nine.

### Next steps, in order
1. Trace the tail on a quiet box: seed 103 quiet (3.7 s), 102 frozen (5.0), 103 small (1.2). The causes below are guesses.
2. One feeder is the likely cause. Give `Plan.Standby` two idle lanes with no slots, and let `demand.Rebalance` use a feeder that
   has sent nothing (the hub must then answer an ask for a bundle that it opens later). On giving up, tell the scheduler
   which relays stalled, so that its own 0.4 s doesn't follow the push's 0.6 s.
3. Small bundles: more parity (K/4+1 is one shred for K<4), and measure `inFlightPatience` alone.
4. Mixed fleets: deal no slots to a feeder that answered 404; today that costs two stalls and then a rest (receive/rest.go).
   Check that the rest rule doesn't switch off a healthy region after two freezes, and that ratings converge as fast as before.
5. Bundle the patch and the nodes that don't fit the announcement, as a second bundle (key the hub by version and kind).
   In a group commit only the newest version is bundled.
6. Run scenarios lossy, nginx, hostile, mixed (OLD=0.7.0), then 48+ mirrors; `slipway-lab chaos`; the cases; a full disk;
   a recovery and a key rotation (the hub never reopens a version number; a reused one should just be pulled).
7. Finish the test runs: `go test -race ./internal/mirror` hit 10 minutes on the loaded machine (no race or failure by then; not
   compared with main; suspect the 500 ms ticker in Receiver.Run under simulated time). ./e2e hit 10 minutes too, with no
   failure; the test that was running passes alone.
Step 2: pool the shreds' memory (one allocation each now), stop copying in Lane and contentReader, read sockets on a tick.
Step 3: `shred.Encode` takes any bytes; encrypt in bundle.Maker at `patches.Prepare`, and have `Unpack` wait for the key.

### Tests changed, which need a second reader
- mirror/push_test.go: both tests now run twice, with shreds, and with /shreds answering 404 as in 0.7.0. Same limits.
- serve/probes_test.go: /shreds and /more-shreds are "unprobed"; origin/shreds_test.go covers embargo and takedown.
- The lab's liar and trickler also spoil /shreds (stricter; not yet run).
- The new TestOneGoodFeederIsEnough: its bound went from 50 to 200 ms of simulated time with the 40 ms wait.

### Failing, left as it is
- receive `TestAMirrorWhosePushesKeepStallingClosesItsLanesForAWhile` passed once and then failed: "after 2 stalls it has lanes: true,
  and gives them: false". Not diagnosed, not rerun, not changed. Guess: its check falls on the same instant as Receiver.Run's
  500 ms tick, while the feeder's handler is still in the test's 100 ms sleep. Closing the lanes at the stall, and not at the next
  tick, would be the system's fix. Do this first.
