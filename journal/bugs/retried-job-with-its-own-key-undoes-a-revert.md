# A retried job with its own key undoes a revert

State: fixed

**Found by** a model that read the origin's core.

**How it showed.** A job's rerun needs a new key with another name. Its `--id` was then unknown, and it published the reverted package again.

**Cause.** Ids and digests were kept by the key's name.

**Fix.** A job's id is kept under its maker and its prefixes, and also under its own name. Digests are kept under the maker. See [the design](../reruns.md).

**Test.** `TestLandingsIDsAndEmbargoesAgainstAModel` and `TestAJobKeepsItsIDsUnderAKeyWithOtherPrefixes`.

**Cost.** Jobs of one maker and prefixes can no longer use one id for different changes. A job's id takes two of the 20,000 latest decisions. An id from 0.8.0 is found only under the job's own name.
