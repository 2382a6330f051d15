# A suite that was deleted before the upgrade goes back

State: fixed

**Found by** a model that reproduced a known bug.

**How it showed.** A suite was deleted on 0.7.0. After the upgrade it was published from an old copy, with an earlier `Date`, and landed.

**Cause.** 0.8.0 remembers dates in the checkpoint, and had stopped looking back through versions, as 0.7.0 did.

**Fix.** For a suite with no date and no file in the head, the leader looks through up to 1,000 retained versions from before the upgrade. Each node notes in its own store where those end, so the log is unchanged, and the search ends when they expire. To seed the checkpoint in the background would have raced with the first publish.
Dates are now also read with a month's whole name or the zone `+00:00`, and only among a file's first fields, so that notes named `Release` have none.

**Test.** `TestASuiteThatAnEarlierReleaseDeletedKeepsItsDate` and `TestADateIsReadAsAptReadsIt`.

**Cost.** Until those versions expire, a new suite costs a lookup in each. After that its date is forgotten, as it was on 0.7.0.
