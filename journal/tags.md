# Tags

A model made these for 0.6.0. [The manual](../docs/tags.md) has the result. Before, keeping one snapshot took two rolling restarts, and every mirror paid for it.

## What keeps the version

| Option | Verdict |
|---|---|
| A new kind of ref, for the tag's tree | Not built. Clean-up and repair would follow by themselves. But a reader needs the signed root, and catch-up, backups and `recover` all carry roots by number. |
| **The version's own ref, which the ledger spares** | Chosen. The store didn't change, nor did backups, takedowns, repair or catch-up. |

So the store's model needed only one new step, a commit below the newest. The origin's state has no list of its own either: it reads its checkpoint.

The price is that retained versions now have gaps of years. Reading the code for that assumption found four places:

| Place | What would have happened | Now |
|---|---|---|
| `log` and `recover` | They ask for every number down to the oldest: 110,000 requests for a year. | `/gaps` says what to skip. |
| `--keep-times` | It took "version 1 is retained" for "none has expired", and so gave old times to a path that had been served. A hold could already cause that. | It counts the versions. |
| Unpinned URLs | They look back through all retained versions, and would have served a deleted package for years. | They skip spared ones. |
| A mirror that has let the version expire | It said 410, "pin a newer one". | It says 409. |

## Verifying a name
Each name is one record of the checkpoint, and a deleted one stays as a mark. A client could fetch the whole checkpoint, which is about 1 MB. But the table is a Merkle tree already, so one record's
proof is under 3 kB with 5,000 tags. A note of its own for each tag would be smaller still, but `rotate` would have to sign them all again.

Since a name never changes its meaning, any mirror's proof will do, however stale, if the current key signed it. Absence needs the origin's quorum. A stale mirror may still resolve a deleted tag.

## Recovery
The union of all names stays taken, even on a thief's word, since a name costs little and a client may have seen it. A name that two histories used differently is deleted: keeping either
would show somebody a second version. `recover` asks before it gives up a tag that nobody has, since that can't be undone and a backup may exist.

**A true limit.** If every copy of the checkpoint with a name is lost, the name can be used again. If such a copy turns up within the week, the tag is deleted.

## Mirrors
Stages' low priority was the obvious way to fetch a tagged version. But that waits on relays that are about to receive the same tree, and here they never will. So the keeper has a pool with no routes,
and pauses it while the mirror is behind. Its effect on the lag was not measured. Most of its bytes will come from the origin.

## Dates
Stamps were the first idea for `pin --at`, since roots have them. But 80 quick changes to one file put the stamp over a minute ahead, and the answer would be some 70 versions old.
The permanent record has the true time, but only the admin can read it. So the checkpoint has the time of each of the last 10,000 versions, where it differs from the stamp. Past those, and for untagged versions
from before a recovery, the stamp is used. A tag also has the time at which its version was superseded, since the next version will expire.
