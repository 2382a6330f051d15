# Parallel pacman is mixed by its service, with no fault

State: fixed

**Found by** a model that ran the control of [an earlier find](parallel-pacman-is-mixed-after-its-service-restarts.md) on a busy machine.

**How it showed.** With `ParallelDownloads`, one refresh in some hundreds left a refresh open that nobody was running. The next ones were stale or mixed.

**Cause.** Whether a request overlapped another was noted when it came, before the lock. The first to come overlapped none, but could get the lock after a later source had. It then began a second refresh.

**Fix.** A request also belongs to a refresh that was heard from while it waited.

**Test.** `TestARequestThatIsOvertakenBeginsNoRefresh`, and the case.

**What remains.** If a later source is answered in full before an earlier one's request arrives, the two still look like two refreshes. Two runs of the case didn't meet that.
