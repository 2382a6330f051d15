# A Berkeley DB file named Packages is refused

State: fixed

**Found by** a model that tested [the rewritten check](../index-check.md).

**How it showed.** An unpacked root file system with `var/lib/rpm/Packages` exited 3. No release had this.

**Cause.** The rewrite took more headers for lzma, which has no magic number, and that file's first five bytes fitted.

**Fix.** An unusual header must also have a likely length, and the zero that begins every such stream.

**Test.** `TestAnIndexThatCouldBeReadStillCanBe`.
