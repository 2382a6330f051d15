# Parallel pacman is mixed after its service restarts

State: fixed, and in no release

**Found by** a model that read [the first fix for a restart](pacman-service-restart-mixes-a-refresh.md).

**How it showed.** With `ParallelDownloads`, up to half of the refreshes after a restart were stale, and some were mixed.

**Cause.** That fix took the last pin to be written for the place of an unfinished refresh. Parallel requests write them in any order.

**Fix.** The service saves the fact.

**Test.** `TestARefreshOutlastsARestartOfTheService`, and the case.
