# Telling the witnesses cheaply

**The problem.** Since [`/latest` waits for the witnesses](rebooted-mirrors.md#quorums-that-intersect), a quiet publish took 0.1 s longer than on 0.8.0. And every peer heard of every switch, which was two thirds of all requests in a burst of small publishes. A model did this work.

## The wait

    sudo slipway-lab fleet --internet --congestion reno --mirrors 24 --interval 3s --warm-up 4 --count 10 --sessions 3200

Two builds ran side by side on an idle VM, on 16 cores each, in turns with two others. `--trust-own-disk` tells the witnesses as usual, but doesn't wait for them.

| Fast mirrors, seeds 9101 to 9103 | p50, s | p99, s | p50 in `eu` |
|---|---|---|---|
| 0.8.0 | 1.04, 1.02, 1.03 | 1.24, 1.21, 1.16 | 1.01, 1.01, 1.03 |
| `cb1405f5`, which waits | 1.14, 1.11, 1.11 | 1.38, 1.30, 1.32 | 1.12, 1.09, 1.10 |
| The same with `--trust-own-disk` | 1.02, 1.04, 1.01 | 1.18, 1.18, 1.16 | 1.01, 1.02, 0.99 |
| `622878f1`: peers from the mirror's own region, and [less CPU](mirror-cpu.md) | 1.11, 1.12, 1.10 | 1.31, 1.27, 1.29 | 1.09, 1.11, 1.08 |

So the wait was the whole loss. **But our guess at its cause was wrong.** We took it for distance, and drew the peers from the plan. That gained 20 to 40 ms in `asia`.
The last column shows why: `eu` is 10 ms from the origin, and lost 85 ms too. A push fills the link and its queue just then, and we infer that the answers wait there. No choice of witness avoids that.

| Option | Outcome |
|---|---|
| Tell them when the transfer begins | A mirror that is merely behind would give 503 after each reboot, for as long as its transfer lasts. That is the bug that witnesses were built to end. |
| The same, and take it back after 2 s | Watermarks only rise, on 0.8.0's servers too, so it needs a new kind. Each publish would still open 2 s in which a power cut costs a 503. |
| Connect to the origin's nodes during the transfer | It saves one of two round trips, but not the queue. |
| **Tell them 0.15 s before the end of a push that completes the version** | Chosen. No message changes. |

Only the last was built. The mirror looks at its bundle every 50 ms, and takes the end to be near when three more such steps would do. It then scans the target, since a bundle leaves out whatever is past 16 MiB, a stage's files and patched ones.
It tells nobody early if the store lacks over an eighth more than the bundle, or has no room for it twice over.

With ten mirrors on six busy cores, that build was run beside itself with `--trust-own-disk`, which is the most that it could gain:

| Seeds 7 and 8 | p50, s | p90, s | p50 in `eu` | In `us` |
|---|---|---|---|---|
| Told early | 1.05, 1.02 | 1.17, 1.14 | 1.05, 1.02 | 1.09, 1.11 |
| No wait | 1.02, 1.02 | 1.14, 1.12 | 1.02, 1.02 | 1.09, 1.11 |

In the first run one mirror took 1.5 to 1.6 s for three publishes, which wasn't traced.

The command above then ran on a whole idle VM, in turns. This build has the other changes of 0.9.0 too.

| Seeds 9301 to 9303 | p50, s | p99, s | CPU a publish, ms: gigabit relay | Leaf |
|---|---|---|---|---|
| 0.8.0 | 1.08, 1.01, 1.01 | 1.23, 1.19, 1.20 | 327, 339, 336 | 219, 190, 186 |
| `1e054a05` | 1.03, 1.01, 1.01 | 1.17, 1.21, 1.17 | 292, 323, 316 | 193, 181, 177 |

**What it costs.** A mirror that loses power in those 0.15 s withholds `/latest` after its reboot until it has that version, as it always did after a cut during the commit. So does one whose push breaks off just then, if it reboots before it has the rest.

**What still waits.** Small changes, and mirrors that aren't pushed to, pay one round trip to two peers or two nodes. So does a push of text, whose files are larger than its bundle. Peers are kept for good, so a mirror that is upgraded keeps its far ones.

## The requests

Half of the peers are enough to be told, whichever they are, because most of them must vouch. So the others needn't hear of each version.

| Option | Outcome |
|---|---|
| In a burst, tell every witness once that the watermark is rising | No requests and no wait. But a power cut during any long run of publishes would cost a 503 until the mirror had caught up. |
| Report at most ten times a second | `/latest` would trail by that much. And the disk would nearly always be ahead of its last report, which vouches for nothing. |
| **Tell only the two quickest peers of each version** | Chosen. The others have an allowance: eight in a row, and then one a second, or one in 5 s for a node. They step in when `/latest` has waited 0.25 s, or 1 s. |

Each witness has one report under way at most. So a mirror makes two requests for each switch, and under three a second more, and it skips switches as versions come faster.
In the case each-small-publish-costs-a-request-to-every-relay, eight mirrors answered 1,370 requests other than `/more-shreds` for 100 versions, in one run. 0.8.0 answered about 2,700.

**What it costs.** In a burst, when a quick peer freezes, `/latest` is up to 0.5 s late once. When all do, it is up to 2 s late, and then the nodes are told that the watermark is rising.

Reading this code also showed [a way for `/latest` to go back](bugs/rising-watermark-is-hidden-by-a-final-one.md).
