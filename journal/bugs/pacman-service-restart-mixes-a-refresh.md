# A restart of pacman's service mixes a refresh

State: fixed

**Found by** a model that read the rule by which the service moves.

**How it showed.** The service was restarted while a refresh read another server's slow database. That refresh exited 0 with lib 1 and app 2.

**Cause.** Which refreshes are open was only in memory.

**Fix.** While a refresh is open, the service keeps it in a small file beside the pins, and a new process reads that.

**A wrong guess.** I first inferred it from the pins' times, to avoid new state. That [mixed parallel refreshes](parallel-pacman-is-mixed-after-its-service-restarts.md).

**Test.** `TestARefreshOutlastsARestartOfTheService`, and the case.

**Cost.** One more synced write for each database but a refresh's last.
