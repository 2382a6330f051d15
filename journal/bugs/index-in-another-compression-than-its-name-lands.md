# An index in another compression than its name's landed

State: fixed

**Found by** a model that compared the origin's verdicts with pacman's and apt's, on cut and damaged indexes.

**How it showed.** gzip's output as `Packages.xz` failed `check-indexes`, but landed, and apt's update failed.

**Cause.** Only `check-indexes` compared the content with the name.

**Fix.** Both ask `indexfile.IsMisnamed`.

**Test.** `TestAListThatIsCutOrMisnamedReplacesNoSoundOne`.

**Cost.** Two rows of `TestEveryFormOfAnIndexCounts` had plain text as `Packages.xz`. They use `Packages` and `Packages.gz` now.
