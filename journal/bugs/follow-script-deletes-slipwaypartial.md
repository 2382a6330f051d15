# The follow script deletes `.slipwaypartial`

State: fixed

**Found by** a model that moved a package collection to Slipway from the manual.

**How it showed.** With a part of an archive, the script's first step deleted the `.slipwaypartial` that had just been written.

**Cause.** The guide said to exclude it, and the script's rsync has `--delete-excluded`.

**Fix.** The guide says to protect it, with `--filter 'P /.slipwaypartial'`.

**Test.** `TestTheRsyncPageWorksAsWritten` takes that flag from the page.

**Cost.** None.
