# A second `wget -r` of an rpm repository gets the old `repomd.xml`

State: open

**Found by** a model that read the day's fixes, before the release.

**How it showed.** Within two minutes of a first copy, it exited 0 with the new packages and lists, and an index whose lists were missing. 0.8.0 does it too.

**Cause.** wget has two visits. The listing ends the one for downloads. In the other, the hash-named lists come first and count as a read of `repomd.xml`, which so hasn't rested.

**Test.** `TestKnownASecondCopyOfAnRPMRepositoryHasTheNewIndex` is expected to fail.

**What was weighed.** The listing could end both visits, or a list that only the newer version has could move the second. No fix has been tried, for lack of time.
