# pacman's service mixes a refresh round a slow repository

State: fixed

**Found by** a model that read the service for libalpm.

**How it showed.** Another server's database took 7 s between two of ours, and a version was published meanwhile. The refresh exited 0 with one source of each version.

**Cause.** The service guessed that 5 s of silence ended a refresh.

**Fix.** It counts the requests for each source's database. A refresh asks once for each, so none is under way when the counts are level, and only then does the version move. Uneven counts are given up after ten minutes. A tester [broke that](pacman-service-mixes-once-a-source-was-left-out.md), and the counts became a list of what each refresh still owes.

**Test.** `TestOneRefreshThroughTheServiceGetsOneVersion`. Its step that wanted a newer version after a pause of 10 s asserted this bug, and now wants the same one.

**Cost.** After an interrupted refresh, or with a source that a program leaves out, the service can be ten minutes stale. It idles for ten minutes before it ends, not one. A program that polls only some sources is moved every ten minutes, and a whole refresh that overlaps that moment can still be mixed.

**What failed, and wrong guesses.** The calling process looked like the fact to go by. But the service has no capability to read other processes' sockets, pacman 7 downloads in a child, and PackageKit refreshes many times in one process. A connection won't do either, since `ParallelDownloads` opens several.
