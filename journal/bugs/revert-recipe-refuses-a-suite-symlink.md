# The revert recipe refuses a suite's symlink

State: fixed

**Found by** a model that moved a package collection to Slipway from the manual.

**How it showed.** `revert --run-in debian/dists/stable` exited 4 where `stable` is a symlink, as in Debian.

**Cause.** The copy for `--run` took its folder without following symlinks.

**Fix.** It is resolved in the result of the revert. One that leads out of the prefix is refused, with its target.

**Test.** `revert_run.txt`.

**Cost.** None.
