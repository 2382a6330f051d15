# The promotion script emptied stable's index

State: fixed

**Found by** a model that tested the guides as a release engineer.

**How it showed.** One failed read made the script publish and tag an index with only the promoted packages, with exit 0.

**Cause.** The script had no `set -e`, and its only test ran it once under `sh -e` with nothing failing. A pipe also hid the status of `slipway cat`.

**Fix.** The script sets `-eu`, reads both indexes into files first, and starts from empty folders. It also puts an empty line between the two indexes, which a hand-made one may lack.

**Test.** `TestThePromotionScriptStopsAtEachFailure` runs the script as printed, with each call of `slipway` and `apt-ftparchive` failing in turn, before and after its effect.

**Cost.** None. Copies of the old script must be replaced.
