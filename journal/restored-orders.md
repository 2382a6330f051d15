# Giving a lifted file back to its old entries

After a lift, the manual says to publish the bytes again. The old paths then worked by accident: the store had the objects for the new entry. A mirror or export that skipped
that version [never got them](bugs/offline-site-never-gets-lifted-file.md), and the origin lost them when it expired.

| Option | Outcome |
|---|---|
| Each mirror and export keeps asking for a lifted file | Not built. The old entries would still count nothing, so the origin would still free the bytes. |
| Set the order's stamp to 0 | Not built. A recovery tells orders apart by file and stamp, and would take an older copy for another order in force. |
| A new field | Not built. Mirrors on 0.6.0 couldn't parse the note. |
| Drop the lifted order's objects | Built, and undone. Stores fetch what a vanished order had erased, but they do it as a repair: [every mirror stopped serving](bugs/republished-file-takes-every-mirror-down.md) meanwhile, and [an older backup looked damaged](bugs/restored-order-spoils-a-sound-backup.md). |
| **Mark the order, and let each store follow once it has the bytes** | The mark is a version 0, which 0.6.0 passes over. A store that can't get the file stays whole, and gives 451. |

The leader marks it after the publish that brings the bytes, and looks again each minute, which also covers files that 0.6.0 published anew. It wants a new entry in a retained version
for each of the order's chunk lists. A reference count would have been cheaper, but just after a quick lift it may be one that the erasure is about to take away.

**Costs.** Every store counts all its references again, and its writes wait for that. If the file comes back cut into other chunks, which Slipway's own publisher never does, the old entries stay erased.
