# A key in a .deb with no md5sums was published

State: fixed

**Found by** a model that tested this release's fixes.

**How it showed.** `dpkg-deb --build` alone writes no `md5sums`, so a `ci.key` that the build had swept up landed.

**Cause.** [The list of files](../key-search.md#the-fourth-try) decides whether a package is searched throughout, and this had none.

**Fix.** Such a package is searched throughout.

**Test.** `TestAPackageThatListsAKeysFileIsSearchedThroughout`.

**Cost.** About 0.1 s for each MB of xz in it, beside its upload. debhelper's packages have the file.
