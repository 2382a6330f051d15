# Release day's fix is refused

State: fixed

**Found by** a model that moved a package collection to Slipway from the manual.

**How it showed.** The guide's last command exited 3 for every fix, since `createrepo_c` renames its metadata.

**Cause.** The command lacked `--prune`. The end-to-end tests set `SLIPWAY_PRUNE`, and didn't run that line.

**Fix.** The guide has the flag.

**Test.** `TestTheReleaseDayPageWorksAsWritten` now runs that line too, without the variable.

**Cost.** None.
