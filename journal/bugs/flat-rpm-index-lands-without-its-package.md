# A flat rpm repository's index lands without its package

State: fixed

**Found by** a model that tested 0.7.0 before its release.

**How it showed.** With the rpms beside `repodata`, as `createrepo_c DIR` leaves them, a publish or a revert landed a `primary.xml` that named a deleted rpm.

**Cause.** The guard looked for a bare name only beside the index. dnf's names start from the folder above `repodata`.

**Fix.** A list's bare name is looked for up to its archive's folder.

**Test.** `TestAListIsGuardedInAFlatRepositoryAndThroughSymlinks`

**Cost.** None.
