# The promotion script tagged a version with nothing promoted

State: fixed

**Found by** a model that tested the guides as a release engineer.

**How it showed.** After a conflict the script exited 0 and tagged the head, for good.

**Cause.** The script had no `set -e`, and its only test ran it once under `sh -e` with nothing failing. An empty, unquoted `$version` made `slipway tag` take the head.

**Fix.** `set -eu`, and quotes. Release day's commands had the same fault, and are now joined with `&&`.

**Test.** `TestThePromotionScriptStopsAtEachFailure` runs the script as printed, with each call of `slipway` and `apt-ftparchive` failing in turn, before and after its effect.

**Cost.** None.
