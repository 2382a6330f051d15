# A revert can restore an index whose package is gone

State: open (no fix is possible)

**Found by** the project's own journal or manual, and reproduced by a model on 0.4.0.

**How it showed** A later version had deleted the package, and `revert N` exited 0.

**Cause** The revert undoes N's changes and no others, as it promises. Slipway doesn't read indexes.

**Fix** None. Refusing whenever a later version has deleted or changed any other file, as `--overwrite` does, would stop nearly every revert in a shared tree, when
it is most urgent. Nor can the bytes decide. A restored file that names the deleted package may be a changelog, and that revert must land, as 0.4.0's manual promises. One that
doesn't may be an index that names it by hash, or in a database. Only a program that knows the format can tell. `--to` restores the whole set, and `--run` can check it.

**Test** `TestKnownARevertRestoresNoIndexWithoutItsPackage` shows it.

**Cost** None.

**For the changelog** Nothing.
