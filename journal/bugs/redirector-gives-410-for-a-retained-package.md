# The redirector gives curl 410 for a retained package

State: fixed

**Found by** a model's check of a recorded history against the promises: seed 93104, with storms of faults and a retention of 15 s. It showed in 6 of 12 runs of 120 s, with 1 to 5 refusals among about 700 downloads.

**How it showed.** `curl` asked for a write-once package of a version that was seconds old, and got 410, "the version with which this update began is gone". apt got the same package at the same moment.
In five of the six runs it was at a redirector that had been cut off 7 to 14 s before.

**Cause.** Three things must meet.

1. The same address and `User-Agent` has read a list of hashes or a signature, such as `SHA256SUMS` or, in the check, a file named `index`. That keeps its visit at one version, so that the next download fits.
2. That version has expired, or a recovery has given it up. The visit then refuses downloads until the list is asked for again, or has been unread and stale for two minutes. That is meant: see `Visit.Lost`.
3. The redirector can't show that the package is write-once, which would take it out of the visit. `knowsItsBytes` looks only at the version on offer, and takes "can't be told now" for "no". So it fails for a package that has been deleted since, and for every package while the checkpoint is behind.

The third is the bug. The answer should be the package, or 503 until the checkpoint has come. No wrong bytes are given, and package managers never take this path.
A visit holds its version and is stale for at most 30 minutes, so it takes a lossy recovery or a retention of minutes.

**Evidence.** A build that logged each 410 showed the first two on the real programs: `curl/8.9` was refused `b8_1.deb` in a visit at version 26, whose other read was `pulled/index`, 70 s earlier.
On the simulated clock both forms of the third give that answer. The six runs recorded neither the client nor the text, so that they had this cause is inferred, as is that the cut-off redirector was behind in its checkpoint or its offer. Whether 0.8.0 does the same wasn't tried.

**Fix.** By a model. Before a package is refused for a lost visit, it is sought as a package manager's would be: in the newest version, at the peers and in the retained versions. It is given if it is write-once there, and gets 503 while the checkpoint is behind.
Only requests that got 410 take that path, so no other waits.

**Test.** `TestAWriteOncePackageOutlastsTheVisitThatReadAListOfHashes` and `TestAPackageIsNotCalledGoneWhileTheCheckpointIsBehind`, both seen to fail without the fix. [The check's runs](parallel-update-names-two-versions.md#after-a-failed-answer) bear the inferred cause out.

**Cost.** Such a request can wait 3 s for the checkpoint, and 5 s for the history.

**What was weighed.** Giving any package from the newest version once its visit is lost is one line, but `tool-2.x.tar.gz` may have been replaced, and would no longer fit its hashes.

**Wrong guesses.** Mirrors that skip versions in [a step](../steps.md), the new start of a mirror's retention, and a young version that is taken for expired. Nothing pointed to any of them: no refusal came from a mirror.
We also ruled the visit out at first, since a download moves one that has read only files, and we had missed that the check's readers share `User-Agent`s.
