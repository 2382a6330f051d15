# A power cut leaves a tree behind its record

State: fixed

**Found by** a model that tested recorded histories under faults.

**How it showed** After a publisher loses power within seconds of an acknowledged publish (tree never checked out, on another file system than the state folder), its next unrelated publish exits 0 and deletes the new package, restores the old index and brings back a deleted file.

**Cause** The record was synced, and the tree was not.

**Fix** Changed files and their folders are synced before the request is saved. Past 64 changes, each file system that has one is synced whole.

**Test** `TestAPowerCutLeavesNoTreeBehindItsRecord`.

**Cost** Those syncs.
