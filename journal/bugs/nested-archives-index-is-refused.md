# The index of an archive inside another is refused

State: fixed

**Found by** a model that tested the latest fixes.

**How it showed.** A snapshot with its own pool, inside an archive that had deleted a package, was said to name the deleted one.

**Cause.** A list's word was tried from each folder above, even once it had led to a file.

**Fix.** The search stops at the first file, at the origin and in a working copy.

**Test.** `named_nested_archive.txt`, seen to fail without the fix.

**Cost.** None.
