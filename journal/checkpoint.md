# One signed checkpoint

Up to 0.5.0 only the tree and the takedowns reached mirrors. Grants and revocations lived in the log and in note files beside the admin's key, and ids travelled eight at a time
in a line that imitated a signature. A model's review of the bug pages put 126 of 414 down to that. The plainest: after a restore, [every newer key was lost](bugs/v5-09-restore-orphans-keys.md).

The aims were: all of that state on every mirror; under 2 kB a publish, with 2,000 grants and an id on each; no round trip added to the lag; and work at the origin that follows the change.

## The format

With 2,000 grants, 10,000 versions and 10,000 ids, on one core of an AMD EPYC:

| Option | Bytes a publish | Origin's time a publish | After a missed publish |
|---|---|---|---|
| One note with everything, like the takedowns | 946,000, the size of the table below | 7 ms to encode it | The same |
| A manifest tree of objects, as the review proposed ([code](experiments/checkpoint-as-tree/main.go)) | 10,900 in 11 nodes, or 944 as a patch; and a note of 320 | 4.5 ms, patch included | The sender needs the older tree. Otherwise a round trip for each level |
| **A table whose records say when they last changed** | 427 with the note; 596 in the announcement's JSON | 0.075 ms, signature included | One reply, from any server |

The tree would have met the limit on bytes, which was not expected. It lost for other reasons. Applying a log entry must not need the disk, so the leader would have had to build
the tree before each proposal. And a full mirror can't store objects, though that is when it must still take a revocation.

The table needs no history of earlier checkpoints. A first plan kept the last few hundred, to compare with. But at 75 publishes a second that is seconds, and a slow mirror that fell
outside them would fetch a megabyte, and so fall outside them again. The price is that nothing can be deleted: ids and versions lie in rings, and a deleted tag will need an empty record.

A mirror takes 0.10 ms to verify and apply a publish's changes, and 27 ms for a whole checkpoint. `go test -bench . ./internal/format/checkpoint` gives these.
A grant or revocation compares all grants with the table, since the log entry already costs a pass over them.

## On the way to a mirror

| Choice | Why |
|---|---|
| The changes come inside the announcement | A request of their own would add a round trip at each hop. |
| A publish's checkpoint wakes no watcher until its root is posted | A watcher woken between the two would hear of the version a round trip later. |
| One task fetches what doesn't fit, and news of a version waits 2 s for it at most | A mirror has several pollers. Each would have fetched the same megabyte, and a trickling source could have held up every version. |
| It is written to the catalog unsynced, just before the version | The version's sync covers it, so a publish costs no second sync, and no power cut leaves a version without its id. |
| The takedowns stay a note of their own, inside one record | Clients read that note, and need no more. A takedown resends all orders, as before. |
| A version that comes without its checkpoint sends the mirror to the origin | Relays on 0.5.0 pass none on. So does a check-in, or a keyless mirror's poll, that tells of a later one. |

## Forks

A hash of the previous checkpoint would show a fork only to someone who has every one between. So the table has 8 bytes of each of the last 10,000, and the origin can place
any note that a mirror reports. These bytes guard against accidents only: the thief of a key can sign anything.

A mirror follows the later checkpoint even across a fork or a recovery, since it can't know better. But it usually hears of the new one before it checks in, and would then have
thrown away the only record of a revocation. Hence the displaced checkpoint.

The review expected the checkpoint to replace every other check for lost data. It doesn't quite. Publishers show only roots and key lists; an origin that has lost a key list can't verify
the checkpoints under it; and mirrors on 0.5.0 show only takedowns. What went is the separate surveys and decisions: `origin/evidence.go` asks once and compares once.

## A checkpoint that turns up after a recovery

It may hold the last revocation, so it must count. But its key is retired, and may be on a disk that was thrown away. Until now no stolen online key could erase the origin's own copy of a file.

| Option | Outcome |
|---|---|
| Ignore it | A revoked key is resumed, and a taken-down file is served, with no sign. |
| Halt, as for a fork | Any mirror that was merely switched off would force a second recovery. |
| Take all of it | A thief could lift orders. |
| **Take revocations, takedowns and mirrors' keys, for a week** | A thief with a mirror can revoke and erase in that week, unless `recover` was told of the theft or `rotate` has run. |

A mirror's key is safe to take, since it is of use only with a certificate from the admin's key. The origin fetches the checkpoint from the mirror's URL, so a mirror
with no address can stop an origin that has lost data, but can't give it a late checkpoint. The week is a judgement, not a measurement.

## The cluster version

Every node must sign the same checkpoints, so none may until all can. The number that gates this is the log's format number, which old releases already stop at.
It replaced three probes of a member's release and the pooling of acts for 0.3.0.
