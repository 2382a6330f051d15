# 6. `checkout` deletes ignored local files

State: fixed

**Found by** a model's independent test of 0.4.0.

**How it showed** reprepro's database, once published by oversight and then ignored and deleted from the repository, went from the disk at the next `checkout`. So
did one whose ignore file an interrupted `--discard` had removed.

**Cause** Only paths that the record lacked were spared, and only by the ignore files then on disk.

**Fix** A checkout never removes a path that the disk's or the version's ignore files name, or that an interrupted run spared. An edit to an ignored file, or to an
ignore file that protects one, is discarded only by name.

**Test** `ignored.txt` and `TestAResumedDiscardSparesWhatItsFirstRunDid`. Both were seen to fail without the fix. The cases checkout-deletes-unpublished-db and
resumed-discard-deletes-ignored pass.

**Cost** An ignored file that others delete from the repository stays on disk. A checkout reads the version's ignore files above what it replaces.

**For the changelog** `checkout` could delete files that `.slipwayignore` names. `--discard .` now also keeps edits to them; name the path to discard one.
