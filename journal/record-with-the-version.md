# The record is written with the version, and ids are exact

Three faults of 0.7.0 had one cause: the state is bounded, and what left it was summed up later, or not at all.

- A version's paths were found by comparing its trees at the next tick. If the disks filled first and stayed full, the trees expired and the paths were lost.
- The record was one tree. Once it had lost an object no new top could be sealed, so acts piled up in the state.
- An `--id` older than 20,000 requests left only bits in a Bloom filter. One that had made no version was refused, and after 2 million ids so was one new id in four.

## Paths

| Option | For | Against |
|---|---|---|
| Keep the trees until they are archived | No new data | A full origin stays full for good |
| Archive between the commit and the acknowledgement | No new format | The publish that fills the disk is the one that can't be archived |
| A list object for every version | One path in the code | A second ref, and so a second sync, on every node for every small publish |
| **Up to 32 KiB in the log entry; more in a tree of its own** | A small publish gains no write | Two paths in the code |

Only the last was built. A follower holds the list before it counts for the entry, as it does the version's tree. The next tick copies the list into a segment and frees it.

`slipway-lab farm` on four shared cores, three alternating runs of each:

| Row | Before | List written before the tree is sent | List written beside that |
|---|---|---|---|
| `small`, p50 | 0.300 to 0.302 s | 0.299 to 0.307 s | |
| `steady`, publishes a second | 68 to 72 | 69 to 73 | |
| `promotion` of 100,000 files by folder | 2.18 to 2.60 s | 2.87 to 3.29 s | 2.27 to 2.70 s |
| The same by list | 2.99 to 3.36 s | 3.29 to 4.04 s | 2.98 to 3.13 s |

The first guess was that listing would hide behind the seal. It doesn't: nodes are sealed as they are made, so the list was a step of its own. It now overlaps the copy to the followers.

The comparison of trees could not be deleted. Versions that `recover` adopts from mirrors have no list, and neither have those of a cluster that is not yet all on 0.8.0.
A deletion also goes ahead without one if the folder is damaged or there is no room, since deleting is the way out of both. Ticks no longer carry paths.

A slow publish that is carried over to a later head keeps its list, or each carry would cost the whole change. The list may then name a new folder that another publish has made first.

## A damaged record

A ref for each segment would confine damage best. But a busy origin writes a segment a minute, which is 500,000 refs a year, in every snapshot and every backup's inventory.
Instead the leader closes a tree that it finds damaged, and starts another. A closed volume stays a ref, so repair still looks for its objects. There is one for each incident, and usually none.

## Ids

The index is a folder in the record's tree, with a symlink for each id, whose target is the outcome. So it is replicated, checked, repaired and backed up with no code of its own, and a look-up reads three or four nodes.
An index that each node kept for itself would have had to be rebuilt from a snapshot, which no longer has the ids.

The state can't read a tree. So an old outcome waits in the state until a segment has taken it, the leader looks an id up, and its verdict says how many segments there were. If another has come since, the verdict is stale.
The filter remains, but only to save that look-up and for mirrors' checkpoints. A staged job's outcome stays in the state until its stage lands or is dropped, so the index has only final ones.

A second filter has the ids that the index may lack: those forgotten before the upgrade, those that a recovery without the log knew only from a checkpoint's filter, and the oldest beyond 60,000 that wait while no segment can be written.
They are refused as before, since a new id and a job that changed nothing look the same there.

Requests that change nothing now grow the record, by about 100 bytes for each id. That was the earlier reason against this; one a minute is 50 MB a year.

## Under faults

Four publishers sent 1 to 3,000 paths at a time, each with an id, to three nodes with a retention of 20 s. Nodes were killed 14 times, the leader at least every other time, and two came back empty.
After all but the head had expired, the record had each of the 395 versions once, with its id and the right count of paths. Two runs of `slipway-lab faults --upgrade-from` 0.7.0 broke no promise.

`faults --farm 8 --stages`, seeds 8111 to 8114, ran on four cores that other tests were also using. It broke the 5 s limit on stalls and no other promise: 54 times before this change and 31 times after, side by side, and 87 times on a later commit. It has not been run on a quiet machine.
