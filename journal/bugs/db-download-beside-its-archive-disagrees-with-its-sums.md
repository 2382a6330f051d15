# A `.db` beside its archive disagrees with its sums

State: fixed

**Found by** a model that read the day's fixes, before the release. 0.8.0 passes.

**How it showed.** curl got `city.db` of one version and the sums of the next, if the folder had `city.db.tar.gz` too.

**Cause.** That name was taken for `repo-add`'s, so the database was taken for pacman's.

**Fix.** By a model. Of `repo-add`'s archives only the `.files.tar` counts.

**Test.** `TestADatabaseThatCurlDownloadsAgreesWithItsSums`, seen to fail without the fix, and the case.

**Cost.** None. A `.db` in a folder with pacman's packages is still taken for its database, and isn't tied to a list of hashes.
