# What a fresh reading found

**The problem.** The publisher and the client had just been changed a great deal for speed. We read all of that code again, looking for wrong
answers and losses, and then used the built program with nothing but the manual and awkward input.

## The publisher and the client
Each fault was reproduced first, and now has a test.

| Fault | Cause | Now |
|---|---|---|
| With a full state folder, `publish` spun for ever and flooded standard error | Pebble repeats a failed flush with no pause, and `Flush` waits for it | A warning and exit 0; the next run finishes the record |
| A damaged record gave a page of stack traces | Pebble's default listener ends the process | An error |
| `ReadAt` waited for a whole `io.Copy` of the same file, for ever if the copy's writer waited for that read | The copy claimed the whole file for its stream, and kept its turn while writing | A copy has its own stream |
| `Download` of `"d\x00f"` copied `d/f`, and succeeded | `io/fs` allows NUL, which the sort uses for a slash | `ErrNotFound` |
| A tar's empty regular member `d/` became a file | GNU tar and bsdtar take the slash for a directory; `archive/tar` does only under the oldest type flag | A directory |
| `get -o DIR "$unset"` copied the whole tree | Two functions cleaned arguments, and only the publisher's refused an empty one | One function |
| SIGTERM or the first Ctrl-C did nothing while a path list or the output was a stalled pipe | No context reaches a blocked `read` or `write` | The command ends |
| A bzip2 tar got no hint, and a sound tar whose first name began like a zstd frame was refused | A list of magic numbers | Any bad first header gets the hint |

**Stopping Pebble.** It has no way to give up on a flush, and it calls `Fatalf` when it can't write its manifest, which would have meant exit 1
after a publish had landed. Waiting on `AsyncFlush` covers neither that nor a commit stalled behind full memtables. Returning from `Fatalf` lets
it carry on from a state that its authors call unrecoverable. Ingesting finished tables would make errors synchronous, but is a rewrite. So
the first fault parks the goroutine that met it, and the caller stops waiting: to the record that is a crash, which it already survives. The price
is that the database stays locked until the process ends, which suits a command and would not suit a server.

**Wrong guess:** that the faults would be in the new fast paths. Reading found none in the cutter, the plain tar headers, the reused batches, the
scan's excerpts, the draft or the patches, and these runs found none either:

- One tree with long, non-UTF-8 and control-character names, sparse files and hard links, through 12 accepted forms of GNU tar and bsdtar, read back the same.
- 248 rounds of random edits, changes of kind and folders of about 256 names, published from either of two working copies and checked out in the
  other, with the race detector on. The copies always matched.
- `publish` and `checkout` sent SIGINT or SIGKILL after 30 to 400 ms. Each next run finished the job, and no change landed twice.

**Left as they are.** The last two are from reading alone.
- A tar with a GNU volume label or an incremental dump's directories is refused, by name and type. ([Since accepted](source-trees.md#archives).)
- A read-ahead that failed during an outage gives its error to the next read of that place, even if the servers are back. Repeating the read works.
- Opening a named pipe that has no writer, as `--tar` or `--paths-from`, still takes a second signal to end.

## One publish and one repair, from the source alone

A model that had written none of this code followed both routes by reading, and rewrote what stopped it. It had seen [the architecture](../docs/internals/architecture.md)'s
two tables beforehand, and it read the origin while [splitting it](replication.md#splitting-the-node), so that part has had no fresh reader since.

**The publish.** `cmd/slipway/publish.go` → `Publisher.Tree` → `attempt` → the uploader → `uploadService.upload` → `Forwarder.Forward` → `publishService.publish` →
`publication.prepare` and `commit` → `replica.FetchEntry` on each follower → `replica.Apply` → `State.publish` → `replica.reconcile` → `Board.Watch` → `Mirror.watch` →
`Board.Relay` → `follower.advance` → `transfer.Sync` → `Store.Commit` → `Server.acquireLatest` → `Reader.Pin` → `Session.fetch`.

**The repair.** `Store.read` or the scrub → `setDamaged` → `Store.Damaged` → `transfer.Repair` → `Store.Put` → `Store.compact`.

The working copy's scan, Raft, the scheduler and the walker of a sync were taken at their interfaces, and not read.

| Where | What stopped the reader | Now |
|---|---|---|
| Publisher | A `memory` that can `remember` and `forget` was a file on disk, beside a `memory` that was a buffer | An `outbox`, with `save` and `remove` |
| | `prepare` saved the request before or after reading, by two tests of `intent` folded into error checks | One named condition, with its reason |
| | `acknowledge` is what the origin does; here it printed the result | `report` |
| Origin | `takeIn`, intake, parcel, lane, stop, order, `obey`, `spread`: eight words before the first byte reached a follower | Package `replication`, which opens with the three ways and says which one safety rests on. Batch, window, request |
| | Foresight, shelver, salvage, `takeTurn`, `elsewhere`, `witness`, and a `term` that wasn't Raft's | `Prehasher`, `nodeWriter`, `fetchMissing`, `lockHead`, `redirect`, `haltIfUnknown`, `leaderState` |
| | The trail ended at `propose`: nothing said who signs, or who tells the mirrors | `propose`, `Apply` and `State.publish` each say what comes next |
| | A lease's expiry was one packed condition | A timeout is chosen, and then compared |
| Mirror | `watch` never calls `follow`, so the trail ended again | The package comment shows the three goroutines that meet at the board |
| | `announce` was the receiving end. The job was `t`. `run` began three goroutines with no word of why | `postRoot`, `job`, and a comment |
| | What wakes a watcher, and what to try after a failed sync, were unnamed conditions | `hasNews`, `stillAtOrigin`, `newestMayFit` |
| Client | `pin` took `waves`, a bare `false` and `linger`, and excused some failures | Its comment explains them |
| Repair | The steps are in four files of two packages, and none named the next | `store/damage.go` opens with the route |
| | `setDamaged` ended in `return err != nil`, and its caller negated that twice | Two cases, each with its reason |
| | `Repair` dropped its wake-up channel for no stated reason. `Pool.Pardon` | The reason. `ResetBackoffs` |

The breaks that cost most were not words. They were the three places where control passes through shared state (the log, the board and the list of damage),
which no search for callers can follow.
