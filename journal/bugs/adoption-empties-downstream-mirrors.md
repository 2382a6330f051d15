# Adoption empties downstream mirrors

State: fixed

**Found by** a model that tested what the code assumes about outside tools and formats.

**How it showed** After a site adopts its copy by the manual, a downstream `rsync -a --delete` of a module above it (such as [pub]) exits 0, deletes its whole copy of the repository and keeps a dangling symlink; nothing warns (a downstream copy is lost, not origin data).

**Cause** internal/read/export/adopt.go, finishAdoption puts a symlink in the folder's place, and rsync sends a symlink as it is.

**Fix** By a model. Adoption refuses while a daemon's settings have a module above the copy, until `--leave-outer-modules` is given. It can't see rsync over ssh, or another machine's daemon.

**Test** `TestAdoptionRefusesACopyInsideALargerModule`, which fails on 0.6.0.
