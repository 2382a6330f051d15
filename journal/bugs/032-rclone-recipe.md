# 32. The rclone recipe deletes most of a good copy

State: fixed

**Found by** a model's independent test of 0.4.0.

**How it showed** A mirror dies, or limits requests, during `rclone sync`. It exits 0, and thousands of files are gone from the copy.

**Cause** rclone's HTTP backend drops any name whose HEAD fails, and `sync` deletes it. The recipe trusted the exit status, and worked in place.

**Fix** The recipe works in `copy.$n`, and replaces `copy` only once `slipway cmp` has checked every name and hash against the version. The e2e tests
now run the manual's own blocks.

**Test** `TestARecipeReplacesACopyOnlyWithTheVersion`, with four misleading fronts. Seen to fail without the fix. The case rclone-recipe-deletes-files
passes with the new recipe in `RECIPE`.

**Cost** A new command, `cmp`. The recipe reads the whole copy once, and needs room for a second unless the disk has reflinks.

**What failed, and wrong guesses** A check in shell from `ls --json` would need jq, and would have to follow symlinks as listings do. Hard links can't
seed the new folder, since rclone may write in place. At first a failed check kept the new folder. A file that a
mirror had altered, with the right size and time, then stayed at every later URL; the test showed that only when two times fell in one second.

**For the changelog** The rclone recipe could delete files from a good copy. Replace it with the new one, and check copies with `slipway cmp`.
