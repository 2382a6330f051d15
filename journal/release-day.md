# Release day in the lab

**The problem.** Stages, group commit and spreading by plan had each been timed alone. Release day needs them together, on lossy paths, while nodes fail.
A model built [`slipway-lab release-day`](../docs/internals/lab.md) from the lab's fleet, farm, load and lag.

**What it showed first.** The farm's benchmark has no loss, and its publishers sit beside the leader. With loss, and a leader wherever the election put it, the upload sets the time.
These are single runs on four cores, with Reno and the publisher in `eu`:

| The leader is in | A 10 MB publish is acknowledged in |
|---|---|
| `eu` | 1.1 s |
| `us` | 5 to 8 s |
| `asia` | 14.5 s |

With the leader in `asia`, 50 builders took 25 s for 135 MB, and a fix meanwhile waited 8 to 15 s. So the target of 3 s was missed before any mirror was involved. [The answer](far-uploads.md) was more connections, and a leader near the publishers.

**What the fault runner found** once it had stages and tags: [wrong bytes from `sendfile`](bugs/sendfile-sends-unchecked-bytes.md), a landing that a reader took for a takedown, a 404 for a tag that had just been made, and a mirror that fetched no tag for six hours after a moment's full disk. All are fixed.

**Stock clients** came later: half of the sessions, through a redirector in each region, one of which is struck. Our first model fetched one archive at a time, and a session of 400 then outlasted
the lab's two minutes on round trips alone, with no server at fault. apt keeps ten requests in its pipeline, so the model now has ten at once. With eight mirrors on four cores and a freeze of 20 s,
none of 814 stock sessions failed. Their p99 was 20 to 22 s, since one that meets the frozen redirector waits until it thaws.
