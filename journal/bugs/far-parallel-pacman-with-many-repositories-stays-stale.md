# A far parallel pacman with many repositories stays stale

State: fixed

**Found by** a model that ran the stock tools against random publishes, before the release. It was a regression from 0.8.0.

**How it showed.** At 400 ms, with the first and last of eight changed, every command got the old databases.

**Cause.** It asks for five at a time, so the changed ones were over half a second apart and never met while held. Their order varies, so no round repeated.

**Fix.** By a model, [as for dnf 5](dnf5-with-four-changed-repositories-stays-stale.md). The unchanged entry points that come while a changed one is held now count too.

**Test.** `TestAParallelClientOfManyRepositoriesGetsTheNewestInAnyOrder`, seen to fail without the fix, and the case.

**Cost.** None.
