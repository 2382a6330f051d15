# A key in an RPM with an lzma payload was published

State: fixed

**Found by** a model that ran down another tester's lead.

**How it showed.** An RPM that lists `/etc/ci.key` was published if its payload was `w6.lzdio`. With xz, bzip2, zstd or gzip it was refused.

**Cause.** The search finds streams by their magic numbers, and xz's forerunner has none.

**Fix.** Its header is as good: liblzma always writes the same settings first, and eight bytes of ones for the length. So `.tar.lzma` files and such members of any archive are searched too.

**Test.** A row each in `TestAPackageThatListsAKeysFileIsSearchedThroughout` and `TestAFolderOfKeysIsRefusedWhateverPackedIt`. Both failed before, as did the case.

**Cost.** One more scan for three bytes, in files that are searched inside. A stream with other settings, a stated length or a dictionary over 64 MiB, as the LZMA SDK's own tool may write, is still not decoded.
