# A retained package gave 404 after nine changes of any symlink

State: fixed

**Found by** a model that reviewed the design of the redirector.

**How it showed.** `current` was repointed, and then `latest.iso` nine times. A package under the old `current/` gave 404.

**Cause.** Only the newest eight versions after which any symlink had changed were searched, and a search that was cut short looked like one that had found nothing.

**Fix.** Each version of [the history](../redirector-history.md) records which symlinks changed. It is searched only if one is on the way to the path, so there is no limit. A search that runs out of time gives 503.

**Test.** `TestAPackageIsFoundHoweverManySymlinksHaveChangedSince`, seen to fail without the fix. It also shows that a name which never existed used to extend old versions' retention.

**Cost.** 8 bytes for each changed symlink.
