# A restart of pacman's service mixes a refresh

State: fixed

**Found by** a model that read the rule by which the service moves.

**How it showed.** The service was restarted while a refresh read another server's slow database. That refresh exited 0 with lib 1 and app 2.

**Cause.** Which refreshes are open was only in memory.

**Fix.** No new state: every request for a database already rewrites its pin. If the last pin to be written is under ten minutes old, and of a source ahead of the one that is first asked for, the new process takes that refresh up.

**Test.** `TestARefreshOutlastsARestartOfTheService`, and the case.

**Cost.** Just after a restart, a program that begins with a later source may get a version that is ten minutes old.

**What remains.** A program with a config of its own has no known order, so its refresh isn't taken up.
