# A rerun with one other file name undoes a revert

State: fixed

**Found by** a model that tested this release's fixes.

**How it showed.** A job published a package and a log whose name has the time. Its rerun, under a new key with the same id, brought the reverted package back.

**Cause.** [A job is known again](../reruns.md) by all of its paths.

**Fix.** A job that isn't known again may not bring back a file of a version which its maker's jobs made under that id, and which was reverted.

**Test.** `TestAJobIsKnownAgainByItsIDAndItsPaths`. The case failed before, and passes.

**Cost.** It lasts for 20,000 requests. One that only replaces files, by other bytes, [still lands](rerun-with-other-paths-and-bytes-replaces-a-reverted-file.md).
