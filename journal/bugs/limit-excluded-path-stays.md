# An excluded path stays published

State: open (no fix is possible)

**Found by** the project's own journal or manual, and reproduced by a model on 0.4.0.

**How it showed** A file that was deleted from the source and added to `.slipwayignore` stayed public after `--sync`.

**Cause** An excluded path is left alone, whether or not the source has it.

**Fix** None. A job that excludes somebody else's folder, or an archive that it has no room for, presents the same source, rules and head, and must not delete it or
fail: 0.4.0's manual promises that an excluded path stays, also under `--sync`. `--delete PATH --base N` says which is meant.

**Test** `TestKnownASyncDeletesAnExcludedPathThatItsSourceLacks` shows it.

**Cost** None.

**For the changelog** Nothing.
