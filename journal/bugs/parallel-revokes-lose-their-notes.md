# Revocations that run together lose their notes

State: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** Twelve `revoke` commands ran at once, and each exited 0. After a recovery from an older backup, some of the keys were in force.

**Cause.** Each read, edited and replaced `admin.key.notes` with no lock.

**Fix.** They take turns, by a lock on `admin.key.notes.lock`.

**Test.** `TestCommandsThatRunTogetherKeepEachOthersNotes`.

**Cost.** One empty file beside the key.
