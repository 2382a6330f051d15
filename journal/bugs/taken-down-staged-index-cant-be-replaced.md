# A staged index that was taken down couldn't be replaced

State: fixed

**Found by** a model that tested keys, embargoes and takedowns.

**How it showed.** After `takedown --stage` of a Release file and any later version, replacing it as the landing's error advises always times out with exit 6, "the leader is repairing its store".

**Cause.** A preview gives staged files the head's stamp, so the rules no longer knew the entry as erased, and took its absence for damage.

**Fix.** In a stage or a landing, a file that an order has named and that no tree counts is erased, whatever its stamp.

**Test.** `TestAStagedIndexThatIsTakenDownCanBeReplaced`.

**Cost.** None.
