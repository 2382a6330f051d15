# A follower that answers but gets nowhere holds up every addition to a stage

State: fixed, and in no release

**Found by** a model that struck each follower in turn, in each of five ways, and timed five additions of 300 kB on the simulated clock.

**How it showed** A follower that the leader takes for lost cost nothing after 1.5 s. One that still answers did:

| The follower, first and last in the chain | Before: first, later | Now: first, later |
|---|---|---|
| Dead, either place | 0, 0 | 0, 0 |
| Cut off, either place | 1.5, 0 s | 1.5, 0 s |
| Fetches 5 kB a second, first | 46, 44 to 48 s | 2.2, 0.2 s |
| The same, last | 4, 2 s | 2, 0 s |
| Is heard but hears nothing, first | 2.2, 2.2 s | 2.2, 0.2 s |
| The same, last | 2, 2 s | 2, 0 s |
| Full, first | 0.2, 0.2 s | 0.2, 0.2 s |

**Cause** A batch went to the second follower only once the first had it. Other publishes go round a slow follower with their tree, but a builder waits for its batches before that. And each builder gave a slower follower 2 s of its own.

**Fix** The leader keeps one account of each follower's progress. After 2 s in which none of its batches arrived, neither the chain nor any builder waits for it, until one does.

**Test** `TestALostFollowerDoesNotHoldUpAStagesBuilders`, seen to fail without the fix.

**Cost** While the first follower counts as stalled, the leader sends each batch twice. So it also does when its own link is too slow to deliver any batch in 2 s; that was not measured. A slow follower that does get a batch every 2 s still sets the builders' pace.
