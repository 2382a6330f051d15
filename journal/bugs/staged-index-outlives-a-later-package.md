# A staged index lands without a package that was staged after it

State: open

**Found by** the model that fixed [the same for an earlier package](staged-index-outlives-its-staged-package.md), by reading its fix.

**How it showed.** Revision 1 has an index, and revision 2 its package. The second is dropped with `--revoked`, and the landing exits 0.

**Cause.** The landing looks only for packages that were there when the index was staged.

**Fix.** None was tried. To try: after a drop, parse the stage's lists and look each package up. An archive that is partial on purpose would then need `--allow-missing`.

**Test.** `TestKnownAnIndexDoesNotLandWithoutAPackageThatWasStagedAfterIt`.

**Cost.** None so far.
