# A later revision that excludes a folder cancels its check

State: fixed

**Found by** a model that read the origin's core.

**How it showed.** A `--check` or `--sync` of a folder was dropped for a later one of its parent, which excluded it.

**Cause.** A later condition replaced an earlier one by its folder alone.

**Fix.** Unless it excludes no more, the earlier one still counts for the paths that the later one excludes.

**Test.** `staged_conditions_outlast.txt`, which fails on 0.8.0. The case failed before, and passes.

**Cost.** If the earlier one's version has expired and its folder has changed, stage it again with its own exclusions.
