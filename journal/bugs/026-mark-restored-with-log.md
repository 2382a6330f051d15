# 26. A mark that was restored with its log proves an old disk

State: partly fixed (not where no monotonic clock shows that over 70 s were missed)

**Found by** the project's own journal, and reproduced by a model on 0.4.0.

**How it showed** A node's data and mark folders were copied, and both put back. It was proven, and a publish was lost.

**Cause** A mark was a plain file.

**Fix** Each write of the mark makes an empty file, records that file's change time, and removes the one before. No copy keeps a change time. For the remainder see [the design entry](../old-evidence.md).
A leader that misses a member [asks its mirrors](003-old-folder-keeps-its-mark.md) when it is elected, and every minute. That doesn't cover a restored node that still leads, or that remembers having just heard every member, until the next minute's survey.
No fix is possible among the nodes: a machine that is paused and resumed has the same memory and disk, sees the same jump in the clock, and must go on.
[The check for copies](025-one-node-backup-reuses-numbers.md) doesn't help, since both remaining cases restore blocks, which keep their files' times of creation.

**Test** `TestACopyOfAMarkProvesNothing`. The case mark-restored-with-log fails on 0.4.0, and passes.
`TestAMarkInRestoredMemoryProvesNothing` shows what remains, as an expected failure.

**Cost** About a dozen more system calls for each write of the mark, in memory-backed storage. `chown -R` or `chmod -R` on a stopped node's marks counts as a reboot.

**For the changelog** A mark that is copied back along with an old data folder no longer passes for current.

## In 0.6.0

A mark [lapses](../old-disks.md) 70 s after it was last renewed, by the wall clock or the monotonic one. So a snapshot of a mark folder proves nothing once it is older than that. `TestAMarkLapsesByEitherClock` was seen to fail without the lapse.

## In 0.7.0

A mark on a disk [has its seal in memory](mark-on-a-rolled-back-disk-loses-a-publish.md).

"A paused machine must go on" was a choice. A model changed it: a running node that has missed over 70 s voids its mark and goes on as an unproven boot (`replica/lapse.go`), just as one that was stopped so long.

| How to notice | Verdict |
|---|---|
| The wall clock jumps | It is often stepped only after the node has voted, and a mere step beside a dead node would stop publishing. |
| The VM generation id | We know of no way for a service to read it on the kernels that we support. Not tried. |
| The monotonic clock jumps | Built. Not every hypervisor moves it. |
| A peer's monotonic clock has gained on its own | Built. Each envelope carries one. It is comparable across a peer's quick restarts, and the laggard that would make the majority brings it with its first message. |

It remains if the snapshot is under 70 s old; or if the clock stood still, and either the process restarts before it hears a peer, or that peer has begun a new lineage since the snapshot. A sole voter is exempt, since nobody could prove it again.
No real snapshot was tried, only the simulator.

**Test** `TestANodeThatMissedOverAMinuteMakesNoMajorityForALaggard`, seen to fail without it; `TestLongPausesNeedNoCommand`.

**Cost** Eight bytes an envelope. A node that is paused for over 70 s beside a dead one needs a vouch.
