# Export rewrites a tree under its reader

State: fixed

**Found by** a model that tested the faults that the journal and manual record.

**How it showed** A reader that stays in one of an export's trees past the grace gets another version's file there, with no error.

**Cause** internal/read/export/build.go, prepare updates a free tree in place.

**Fix** By a model. Each folder that will change is replaced first, at a rename for each entry. A reader in an unchanged folder can still reach the new version through `..`.

**Test** `TestALateReaderNeverGetsAnotherVersion`, which fails on 0.6.0.
