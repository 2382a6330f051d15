# A key in a larger archive was published

State: partly fixed (not far into a package that lists no key's file)

**Found by** a model that tested the faults that the journal and manual record.

**How it showed.** Admin.key at the start of a 300 kB tar.gz is published with exit 0, and anyone can fetch it.

**Cause.** For speed, 0.6.0 searched inside only small files.

**First fix.** A gzip or zstd file was decoded throughout, and the start of each member of an archive.

**Fix.** Every stream of every archive or compressed file is decoded to its end, three levels deep, beside its upload. Packages and indexes are left as they were, [for what that would cost](../key-search.md#the-second-try).

**Test.** `TestASecretAnywhereInALargeArchiveIsRefused` and `TestASecretAtTheEndOfALargeMemberIsRefused`. `TestKnownASecretFarIntoAPackageIsRefused` shows what remains.

**Cost.** About 85 s of CPU for a GB of xz, source tarballs included. At most four searches at once have a large dictionary.

**A third fix.** A `.deb` or RPM is searched throughout if its own list of files has a name such as `ci.key`, which is how a key gets into a package by mistake. To search every package was measured again, and [fails the aim](../key-search.md#the-fourth-try). `TestAPackageThatListsAKeysFileIsSearchedThroughout` builds both with the real tools.
