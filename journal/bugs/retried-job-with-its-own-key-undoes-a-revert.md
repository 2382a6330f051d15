# A retried job with its own key undoes a revert

State: fixed

**Found by** a model that read the origin's core.

**How it showed.** A job's rerun needs a new key with another name. Its `--id` was then unknown, and it published the reverted package again.

**Cause.** Ids and digests were kept by the key's name.

**Fix.** A job's id is also kept under its maker and its paths. Digests are kept under the maker. See [the design](../reruns.md).

**Test.** `TestLandingsIDsAndEmbargoesAgainstAModel` and `TestAJobIsKnownAgainByItsIDAndItsPaths`.

**Cost.** A rerun under another name is not known again if it has other paths, apart from those with a hash in their names. Two jobs of one maker can no longer use one id for the very same paths. A job's id takes two of the 20,000 latest decisions. An id from 0.8.0 is found only under the job's own name.
