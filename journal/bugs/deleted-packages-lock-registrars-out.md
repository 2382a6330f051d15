# Deleted packages lock registrars out

State: fixed

**Found by** a model that aged an origin at its users' sizes, on 0.8.0.

**How it showed.** After 185,000 immutable packages had come and gone, no registrar could grant a key.

**Cause.** Every limit was on the size of the whole checkpoint. Tombstones fill a quarter of it by design, which was also a registrar's limit.

**Fix.** From cluster version 7, tombstones, suites' dates, grants and warrants each have a budget. With takedowns, tags and the rings, which are bounded by number, they add up to 32 MiB. A checkpoint keeps each budget's use as it changes. One from 0.8.0 may have a kind that is over its budget, so their sum is bounded too.

**Test.** `TestAFullBudgetStopsNoOther` in `internal/origin/state`.

**Cost.** On an origin with nothing else, grants had 16 MiB and now have 3, about 35,000 keys; warrants had 24 and now have 4.
