# Warrants: a takedown or a revocation that outlasts any key

**The problem.** The online key alone signed orders and revocations, and a new key's word replaced the old one's. That is how `rotate` ends a theft. It also undid a true takedown, if the origin had gone back to a backup and the admin's notes were lost.
After a recovery, a mirror that had been away served the file again until it reached the origin, and for good if that took over a week or a rotation came first.
A true order and a thief's had the same signature, so no rule about when to believe the old key could serve both.

| Option | Why not |
|---|---|
| `rotate` asks the mirrors first | The mirror that matters is the one that is away. |
| Mirrors keep every order until a root-signed list drops it | A thief can give each mirror other orders, which the admin could never list. |
| `rotate` keeps the old key's orders unless told `--stolen` | A removed node's disk could then withhold files for ever, and the safe command would no longer be the default. |
| Only the issuer's signature counts, and lifts and tags have one too | It changes the note that every released mirror and client reads, and every existing order must be signed again. It would also stop a retired key's false revocations, which this design leaves. |
| **The issuer's signature is added, in a section of the checkpoint** | Chosen. Released mirrors pass the section on, and nothing else changes for them. |

None of the others was built.

**The rule.** A warrant that the origin's checkpoint lacks takes effect, whichever retired key's checkpoint shows it. The origin then keeps it for good.
That set is the whole memory: it makes an order come back only once, lets a lift or `recover --drop-takedown` hold, and tells a mirror when to stop obeying an order by itself. Lifts need no signature, since to lose one is safe.

A first plan did without the set, and compared stamps. It fails after a rotation on a backup: the order is given again under an *earlier* stamp than it first had, so its lift would look older than the order.

The admin signs an order after the origin has drawn it up, since only then are its hash and objects known. The objects are signed too, or a thief could attach another file's to a true warrant.
A revocation is signed before it is asked for, so that a rerun, which finds no key left to revoke, has nothing to make up.

An immutable pattern has one too. The week's trust in a retired key would not do for it, since all else that such a key can do is undone by the admin, and a pattern is for good. It passes the usual review before it returns.

**Cost.** One more log entry for each `takedown` and `revoke`, and 130 bytes of checkpoint for each order or key. A leader reads each checkpoint that a key change displaced once, also after the first week.

**What remains.** An act of which no copy survives is lost.
A mirror of 0.7.0 serves the file until the origin has read its checkpoint. Since 0.9.0 [nothing is revoked or withheld without one](bugs/lost-disks-key-erases-a-file-after-recover.md#in-090).

## Several recoveries

A mirror kept one displaced checkpoint. If it followed two lossy recoveries through its peers, without reaching the origin between them, the second pushed out the only copy of a takedown, and the mirror served the file again.

| Option | Why not |
|---|---|
| Keep the last N | A thief of the online key can fork N times. |
| Keep only the orders and their warrants | The origin reads whole, signed checkpoints. It would need a second format and a second call, and revocations and patterns their own. |
| **Keep every checkpoint that has a warrant of the admin's which the current one lacks** | Chosen. Only the admin can make warrants, so their number bounds the list. The last four others stay too, for acts with no warrant. |

The check-in still names the last one. The mirror uploads the earlier ones, as it already did from behind NAT. The list is pruned only when a checkpoint is displaced, so a publish pays nothing.
A mirror can't tell who is a registrar, so a registrar's warrant counts among the four. `recover` reads only a mirror's last one; the others reach the origin at the mirror's next check-in.

`TestATakedownOutlastsRecoveriesBetweenWhichItsMirrorReachesNoOrigin` has seven recoveries. With one checkpoint kept, it failed at the second.

## What lost versions had fixed

After recoveries that lost versions, a fault run saw four write-once names take other bytes, an older `InRelease` land, and a file spread whose embargo was lost.

| What | Comes back from |
|---|---|
| The names of write-once files that lost versions added | The versions that return as a stage. Each gets a tombstone at once, so dropping the stage doesn't free it. |
| The same, of versions that `recover` gives up, with `--up-to` or after a fork | Their manifests, which it reads [before it starts](bugs/given-up-versions-free-their-write-once-names.md). |
| The names that they deleted, and suites' dates | The late checkpoint of a mirror or an old node, if the recovery lacks its version. A date returns only once, so `--allow-older-index` holds. |
| An embargo | Old nodes, with their revisions. [No mirror may know of it](bugs/recovery-forgets-an-embargo.md). |

These have no warrant, since publishers make them by the thousand. So they count like a tag's name: for a week, and not after `--stolen` or a rotation. A thief of the retired key can use up names in that week, as with tags.

Until some server returns, nothing can tell the origin that a name was used. To refuse every new write-once file meanwhile would stop publishing after each recovery.
If a name has been used again by then, its tombstone differs from its file, and the redirector no longer resumes downloads of it.
