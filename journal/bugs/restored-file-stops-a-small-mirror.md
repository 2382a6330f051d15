# A restored file filled a mirror that didn't need it

State: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** A new mirror with a disk limit fetched a large file whose takedown had been lifted, though none of its versions listed it, and stopped syncing for want of room.

**Cause.** Each store fetched every restored file, for good.

**Fix.** It fetches only those of which a held tree has an old entry. It remembers the trees that have none, and reads only how each new one differs.

**Test.** `TestAMirrorFetchesNoRestoredFileThatItsVersionsDoNotList`, seen to fail without the fix.

**Cost.** For each restored file that it doesn't list, a store reads its manifests once after each start. While a tree can't be read, the file is fetched as before.
