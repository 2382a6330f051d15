# An incremental tar ignores its stage

State: fixed

**Found by** a model that tested the leads that others had left.

**How it showed.** A stage deleted a file that a later tar in it leaves to an earlier one. The index landed without that file.

**Cause.** The listings were compared only with the head.

**Fix.** The [same condition](incremental-tar-is-checked-on-an-old-head.md) is judged on the preview, and again at the landing.

**Test.** `TestAnIncrementalTarsListingsHoldUntilItLands`.

**Cost.** To stage such a tar, a narrow key needs a `--prefix` that it covers.
