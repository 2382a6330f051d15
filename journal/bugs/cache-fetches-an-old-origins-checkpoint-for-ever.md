# A cache fetches an old origin's checkpoint for ever

State: fixed

**Found by** a model that aged an origin at its users' sizes, on 0.8.0.

**How it showed.** With a checkpoint of 7.8 MB and 10 Mbit/s, a cache or redirector began it again every 5 s, and knew no tag.

**Cause.** The download had 5 s in all, inside the round that follows versions, and nothing of a cut one was kept.

**Fix.** The checkpoint and the mirror list are fetched beside the rounds. The source has a minute, and then the origin's nodes go on from there for as long as 1 kB/s keeps coming. A limit on silence alone would let a trickling mirror hold it up. A failure shows in `/status`.

A byte range can't resume a checkpoint, since it changes with each publish. But records come in the order of their buckets, and each has the number of its last change. So `?bucket=B&since=S` gives the rest from any server, at any later checkpoint, and the signed digest checks the whole. An older server ignores the query, and sends everything.

**Test.** `TestACheckpointThatTakesManyRoundsIsFetchedOnce` in `internal/read/cache`, and `TestACheckpointThatIsCutShortIsResumed` in `internal/mirror`.

**Cost.** Two optional parameters in the protocol. What has arrived is kept only in memory.
