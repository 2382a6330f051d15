# The manual's line for a tar dropped another builder's package

State: fixed

**Found by** a model that tested the guides as a release engineer.

**How it showed.** Two build machines both exited 0, and the shared index lacked the package that had landed first.

**Cause.** The line pinned its `--base` after the index and the tar were made, so it claimed to have seen whatever had landed meanwhile.

**Fix.** The line takes the loop's `$base`, `--depends` and `--id`.

**Test.** `TestTheLineForATarKeepsAnotherBuildersPackage`.

**Cost.** None. Copies of the old line must be replaced.
