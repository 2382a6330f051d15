# A slow node fills the other nodes' disks

State: fixed

**Found by** a model, as one failed publish in the case `returning-node-needs-double-disk` on a busy machine.

**How it showed.** Disks were two thirds full under a steady flow. With a returning node paused for most of the time, the other two filled up and refused publishes, in three runs of three.
Starving all the nodes alike didn't show it in eight runs, since that slowed the flow too.

**Cause.** While a peer fetched for a snapshot, the others kept expired objects for up to a minute, whatever room they had.

**Fix.** They keep them beyond 5 s only while 512 MiB are free.

**Test.** `TestExpiredObjectsWaitForASlowPeerOnlyWhileThereIsRoom`, seen to fail without the fix.

**Cost.** Beside nearly full disks, a slow node may need more snapshots to catch up. In the same three runs no publish failed, but the nodes that ran for 2% and 5% of the time stayed behind.
