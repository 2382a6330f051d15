# A power cut at a lone redirector mixes an update

State: fixed

**Found by** the project's own manual, and reproduced by a model.

**How it showed.** The redirector's machine lost power between a dnf's two repositories, and dnf exited 0 with two versions.

**Cause.** The file of visits was never synced.

**Fix.** By a model. A redirector with no peers syncs it before it answers, if the visit has moved or read a new index. Requests that wait together share one sync, and [a crowd waits up to 20 ms for it](../redirector-speed.md#after-the-new-rules-for-visits).

**Test.** `TestALoneRedirectorSyncsAVisitBeforeItGivesItsVersion` checks the order of the calls. Only the case cuts a disk's power.

**Cost.** One sync's wait for each of those. A power cut can still make a visit seem silent for as long as the kernel kept its later writes, usually 30 s. On a full disk it goes on without. Peers don't sync, so a power cut of all three at once still loses their last visits.

**What failed.** A sync for every request. A tester found that curl took 5 s over 300 packages, where it had taken 0.1. On paper: keeping to the old version for two minutes after an unclean start needs no sync, but a stale visit may have been on a still older one.
