# Stuck origin nodes

A follower takes the log in order, and stores an entry only once it has the entry's objects. That is what makes an acknowledgement safe. In 0.4.0 it
also meant that whatever would cure a stuck node waited behind the entry that it was stuck on. Four rules now hold.

| Rule | Where | Options that lost |
|---|---|---|
| The log names only trees that can be fetched | `publication.replicate`, `archiveSegment`, `replica.Apply` | Letting followers skip an entry's fetch when the entry is refused: they can't know that until it has committed. Keeping refused trees until the log is compacted: a publisher could fill the disks. |
| Orders and freeing never wait for a fetch | `backlog.go` | Storing entries ahead of their objects, and acknowledging later: the log's length would then no longer say what a node holds, which elections rely on. Freeing in `FetchSnapshot`: it misses a node that is stuck on an entry. |
| A hung disk counts as failed | `disk.Health`, `succession.watchDisk` | Timing `Apply`: a recount blocks it on every node at once. A probe file of its own: it would miss a store that is rebuilding its index. |
| A stuck node says so | `node.Status`, `admin.Status.addProblems` | |

The state machine decides nothing differently, so nodes of 0.4.0 and of this release sign the same roots. What is new between nodes is either a
field that 0.4.0 ignores or a call that it may refuse.

The bugs are 63, 73, 75 to 77, 85, 102, 106 and 107 in [bugs/](bugs/).
