# A power cut parts a download from its signature

State: fixed

**Found by** a model that read the newest changes, before the release.

**How it showed.** A lone redirector lost power during a download. The signature that followed was of the next version.

**Cause.** To spare new clients a sync, no visit that had only downloaded was synced.

**Fix.** By a model. A visit's first request is synced, whatever it is. Later downloads still aren't, so a visit with no entry point that is read from the disk is taken to have downloaded anything.

**Test.** `TestTheFirstDownloadIsSyncedAndStandsForTheRest`, seen to fail without the fix, and the case.

**Cost.** At a lone redirector a new visit's first download waits for a sync, of which there are up to 50 a second. After a restart such a visit's lists of hashes can be stale until it moves.

**What was weighed.** Syncing every download would hold a recursive wget to 50 files a second.
