# A download named .img.7z keeps other downloads old

State: fixed, and in no release

**Found by** a model that read [the fix for checks of other names](download-disagrees-with-a-checksum-of-another-name.md).

**How it showed.** After `board-a.img.7z`, curl got the old `board-b.img.7z`, three times running.

**Cause.** A download's extension with an unknown one after it was taken for a description, as `.iso.zsync` is, and so held its visit.

**Fix.** The usual extensions of packed, encrypted and split files don't count. Any other still does, which makes a download stale for two minutes, and never mixed.

**Test.** `TestTheUsualNamesOfChecksMayDescribeAnotherFile`, and the case.
