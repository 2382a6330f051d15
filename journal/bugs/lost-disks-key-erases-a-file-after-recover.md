# A lost disk's key erased a file after a recovery

State: partly fixed (for a week the retired key can still use up names; the fix that was built gave true tags a second meaning)

**Found by** a model that tested the faults that the journal and manual record.

**How it showed.** After a recover without --stolen, a takedown that is signed only with the lost disk's retired online key, and shown by one mirror, erases the file at the true origin.

**Cause.** A late checkpoint's orders came into force whole, though only a retired key had signed them.

**Fix.** Such an order names no objects, which every release takes to mean 451 with no erasure. `status` and `takedown` say so, and the admin's own `takedown` of the path replaces it. Erasing on mirrors while the origin kept a private copy would have needed a new kind of replicated ref.

**Test.** `TestALateTakedownErasesNothingUntilTheAdminGivesItAgain`.

**Cost.** If the order was a true one that the admin's notes lacked too, the file can be fetched by hash until the admin acts, and a mirror that had erased it fetches it again. The retired key can still revoke keys.

**What remains, and why.** That key could also free a tagged version, [which is fixed](late-mirror-leaves-a-deleted-tag-in-force.md). A false revocation has the same signature as a true one that the recovery missed, so either both end the key or neither does.
To suspend it instead would stop the publisher just the same, and would put a key that had really leaked on the list that the admin is resuming that week. A false one costs a new grant.

**A second reading,** by a model that wrote none of this: it holds only for today's format, in which the online key alone signs a revocation. The admin's and registrars' keys need be on no node's disk. Left to try: whoever revokes signs that, the checkpoint carries the signature, and a late revocation counts only with it.

That was not built. `TestKnownARetiredKeyRevokesNothingAfterARecovery` shows what remains.

## In 0.9.0

A late revocation or takedown now counts only with its warrant, and the code that gave the others is gone. `status` names them, in case they are true. Orders from before 0.8.0 get their warrants at the admin's next `slipway takedown`, and are then erased when they come back.

**Test.** `TestARetiredKeysWordAloneRevokesAndWithholdsNothingButIsReported`, `TestALateTakedownWithNoWarrantIsOnlyReported` and `TestAnOrderFromBeforeWarrantsGetsOneWhenTheOrdersAreListed` replace both expected failures.

**Cost.** A true act with no warrant, which the recovery missed, must be given again. That is one from before 0.8.0, or a revocation that a full checkpoint had no room to sign.

**What remains.** Names of tags and of write-once files have no warrants, since publishers make them by the thousand. To ignore them would let a lost version's name take other bytes. `--stolen` and `rotate` end that week. `TestKnownARetiredKeyUsesUpNoTagsName` shows that.

### Why the names stay

A third model looked for a fix, and built none. A late checkpoint or version comes from a mirror or an old node that has been serving it, to readers who hadn't heard of the recovery and so accepted the retired key.
Whether the origin or a thief signed it, some reader may now hold that tag's version, or a CDN that path's bytes. If the origin then gives the name another meaning, it breaks the promise with its eyes open. That is why even `recover --stolen` keeps a thief's tags' names taken.

| Option | Why not |
|---|---|
| Whoever tags signs a warrant, and a name with none is ignored | Released readers check no such thing, so the forged name has still been served. True tags of 0.8.0's publishers, and of keys that were granted after the backup, would be ignored too. |
| The same for write-once names | 130 bytes for each package is 4 MiB for 30,000, and the checkpoint has no such room. |
| `rotate` frees the names that came late | The admin can't tell the true ones from the rest, so it would give those a second meaning. |

A name that is used up costs a new name. One that is used twice gives a wrong answer.

### Warrants for tags, built

A fourth model built the first option ([the patch](../experiments/recovery/tag-warrants.patch)). `slipway tag` signs the name, the checkpoint keeps that, and a late tag counts only if the admin or a known publisher has signed it.
The thief of `TestKnownARetiredKeyUsesUpNoTagsName` then took no name. [A script](../experiments/recovery/tag-warrants) tried the other side on the real programs: true tags, made after the last backup, which only a missed mirror had.

| Tagged by | Without the patch | With it |
|---|---|---|
| A key that the backup has | Stays taken | Stays taken |
| A key that was granted after the backup | Stays taken | **Means a second version** |
| 0.8.0's `slipway tag` | Stays taken | **Means a second version** |

A certificate beside each warrant would mend the second row. Nothing mends the third: all that such a tag leaves is signed by the online key, so the thief can make the same bytes. The origin would have to refuse every released `slipway tag`.
A warrant also took 132 bytes, so the 50,000 names need 6.6 MB, where takedowns and revocations share 4 MiB. And write-once names would stay as they are. The patch was dropped.

### What the attempt did find

"A name that is used up costs a new name" was wrong. One forged checkpoint could take all 50,000, after which nobody could ever tag again.
Late checkpoints now get at most half of the names that were free: `TestARetiredKeyLeavesHalfOfTheNamesForTags`, which found none left without the fix.
That costs a counter in the state, behind the cluster version. A lost history with more true tags than that, about 25,000, would keep only so many.

Write-once names got no such bound. One pattern over a large tree can truly bring 100,000 of them, and a full table refuses no publish: the origin then forgets deleted files, and redirectors stop trusting those paths.
