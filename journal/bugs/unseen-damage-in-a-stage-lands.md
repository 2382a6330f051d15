# A staged file lands though it has rotted unseen

State: fixed

**Found by** a model that tested stages before their release.

**How it showed** A landing refused only [damage that something had found](damaged-staged-file-lands.md), on the leader. It was acknowledged with no sound copy, or with only the leader's.

**Cause** It read no content.

**Fix** The leader and enough followers for a majority read the files back, and repair what they find, before the landing is judged. Reading 250 GB would miss the announced hour,
so in a stage over 256 MiB each node reads every revision in the background, twice a day, and a read counts for a day.

**Test** `TestAStagedFileThatHasRottedUnseenEverywhereDoesNotLand` and `TestALandingIsSoundOnAMajority`, seen to fail without the fix, and `TestALargeStageIsReadBackAheadOfItsLanding`.

**Left** A large stage's file can rot after its last read, [like any other](limit-rotten-nodes.md).
