# A package that contradicts its SHA-512 lands

State: fixed

**Found by** a model that reproduced a known bug.

**How it showed.** An rpm was built again to the same size, after `createrepo_c --checksum sha512`. It landed, and dnf refused it.

**Cause.** The manifest has only SHA-256, and nothing else was compared.

**Fix.** If a record has no SHA-256, the origin reads the file and compares the strongest hash that it gives. It skips a file if the parent has the same record and the same file.

**Test.** `TestAPackageIsComparedWithTheHashThatItsIndexGives`.

**Cost.** The leader reads each newly named package of such a repository once more: all of them at its import, or when it is moved. A dry run sends no packages, and so can't compare them.
