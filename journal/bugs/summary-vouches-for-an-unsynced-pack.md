# A summary vouches for a pack that never reached the disk

State: fixed

**Found by** a model that read 0.8.0's store. It was shown on a simulated disk, and not on a real one.

**How it showed.** During a long upload or first copy a pack was finished and summarized, but not yet synced. The power failed, and the pack kept its length and both ends, with a hole between. After the restart the store said that it held the objects in the hole. It would not have asked for them again, so a lone origin node could have acknowledged a publish that it couldn't read.

**Cause.** A restart trusts a summary in place of reading a pack that its checkpoint doesn't know. The summary was made from the page cache. And it could outlast its pack, whose number was then used again: the same transfer makes a pack of the same size, with the same ends.

**Fix.** Only a pack that is synced gets a summary, and no new pack takes a summary's number.

**Tests.** `TestAPackThatIsNotSyncedGetsNoSummary` and `TestTheSummaryOfADeletedPackIsNotTakenForANewOnes` in `internal/store`. Both failed before.

**Cost.** None measured: a start lists one more folder.
