# `--keep-times` searches every version for each folder

State: fixed

**Found by** a model that aged an origin at its users' sizes, on 0.8.0.

**How it showed.** 20,000 new folders took 14 s on an origin with 576 versions, against under one.

**Cause.** Each folder was looked up in every retained version, even where the audit log was then read as well.

**Fix.** The audit log covers the retained versions too. So where it is read, only the head and later versions are looked at. An origin that has expired nothing turns to it after 20,000 lookups, and goes back to the versions for a folder that it can't clear.

**Test.** `TestManyNewFoldersAreNotLookedUpInEveryVersion` in `internal/origin`.

Once a version has expired, such a publish still reads the whole audit log, as before.
