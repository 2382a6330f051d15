# 91. A read fails though a live server has the file

State: partly fixed (a mirror that skipped the version can't give a file whose folder changed)

**Found by** a model's independent test of 0.4.0. Two of the five were in the project's own manual.

**How it showed** The one live mirror was never asked; an outage that only read-ahead met failed a later read; `log` failed behind `limit_req`; the
cache filled the state folder's disk; a mirror that skipped a version couldn't give an unchanged file.

**Cause** A session drew twelve mirrors and stopped there. Read-ahead kept its errors. `History` never slowed down. The cache took the last block. A
mirror lacks the folder nodes of versions that it skipped.

**Fix** If nobody helps and the origin is down, the whole list is asked, at most every 10 s. A read that finds an old error asks again. `History`
repeats failed requests one at a time. The cache leaves 64 MiB, and is emptied if the floor needs room. The last remains: with every holder of the
version down, nobody has the signed nodes that would prove the file unchanged, and the client rightly exits 6. Mirrors would have to fetch the folder
nodes of every version that they skip, which the slowest can't afford, and keep trees without their files, which a store can't. A client's cache wouldn't do:
in the case the reader never saw that folder's node. Nor would stamps: a file in a later version that is dated before the pinned one looks unchanged, but
an import with `--keep-times` has such dates too, so a session could be given a file that its version never had. Neither was tried.
A later model looked at keeping the nodes that come with each announcement, which a fast mirror already stores. They would need a new kind of ref, for trees without their files, in clean-up, repair and recounts, and the mirror that missed the announcement would still lack them. That wasn't built either.

**Test** `fallback_test.go` and `TestTheCacheNeverCostsTheFloorItsRoom`. Seen to fail without the fix. Four cases pass.
`TestKnownAMirrorThatSkippedTheVersionGivesAnUnchangedFile` shows the fifth.

**Cost** No cache on a disk with under 64 MiB free.

**What failed, and wrong guesses** The first test of read-ahead passed without the fix: its outage never met a request that was made ahead of need.

**For the changelog** Reads find the last live mirror, outlast an outage that only read-ahead met, and no longer fill the state folder's disk.
