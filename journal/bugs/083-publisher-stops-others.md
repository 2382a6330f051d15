# 83. One publisher stops or fails the others

State: fixed

**Found by** a model's independent test of 0.4.0 (the first two), and the project's own journal.

**How it showed**
- A stream that was left open held every other publish, even once its key was revoked.
- 20,000 settles had the origin forget every request under way.
- Each restart gave a publisher a new share of the disk.
- Refusing one publisher dropped another's paused upload.

**Cause**
- A stale refusal was decided again with the head locked, while its changes were still arriving.
- Nothing limited one publisher's part of the table of decisions.
- What each held was kept only in memory.
- A lease keeps all that was stored since it began, so freeing one upload meant ending every older lease.

**Fix**
- A refusal stands (59).
- Each publisher gets 5,000 decisions that make no version, and then one a second. If real versions overtake a long upload, `publish` takes a new id and goes
  on. With an `--id` it does so once, since a name that is too old gets the same error.
- What publishers hold is saved in the store at each rotation of the leases, at a refusal and at a stop.
- The leader lists an upload's objects, up to 262,144 for a publisher, and moves them to the new lease. Only a publisher that holds more than the refused one,
  or is past that number, still loses a paused upload.

The manifests that the leader makes for a publish, as for a fold or a revert, now count towards its share too.

**Test** `TestARefusedStreamThatStaysOpenHoldsUpNobody`, `TestAFloodOfSettlesVoidsNobodyElsesRequest`,
`TestAnUploadThatOutlastsTheOriginsMemoryLandsUnderANewID`, `TestAnUploadWithAnIDThatOutlastsTheOriginsMemoryLandsOnce`,
`TestARestartGivesNoPublisherANewShare` and `TestAFullDiskCostsTheUploadsOfThoseWhoHoldMost`, seen
to fail without the fix. The four cases pass.

**Cost** Up to 8 MiB of memory for each publisher that is uploading, and a synced write every few seconds during a large upload. A refused upload's bytes can
stay longer where they share a pack with one that was moved. An `--id` that is too old is refused only after its source has been read twice.

**For the changelog** A publisher that ran wild could hold up or void other publishers' work in four ways, and no longer can.
