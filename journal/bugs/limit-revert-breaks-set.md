# A revert can restore an index whose package is gone

State: open

**Found by** the project's own journal or manual, and reproduced by a model on 0.4.0.

**How it showed** A later version had deleted the package, and `revert N` exited 0.

**Cause** The revert undoes N's changes and no others, as it promises. Slipway doesn't read indexes.

**Fix** None. Refusing whenever a later version has deleted or changed any other file, as `--overwrite` does, would stop nearly every revert in a shared tree, when
it is most urgent. `--to` restores the whole set, and `--run` can check it.

**Test** `TestKnownARevertRestoresNoIndexWithoutItsPackage` shows it.

**Cost** None.

**For the changelog** Nothing.
