# A chain of symlinks stalls other keys' publishes

State: fixed

**Found by** a model that read how the index guard follows symlinks.

**How it showed.** After one key had published 20,000 chained symlinks that ended at `InRelease`, another's publish of a file with that name took 43 s.

**Cause.** Symlinks were matched by their target's last name, in any folder, and all were scanned again for each link of the chain.

**Fix.** Each symlink is filed under the real paths that its target passes. A change goes back through at most as many as a reader follows.

**Test.** `TestAChainOfSymlinksIsFollowedNoFartherThanAReaderWould`.
