# A copy on a disk that keeps no modes publishes every file as executable

State: fixed

**Found by** a model that tested this round's code independently. 0.4.0 has it too.

**How it showed** A checkout onto exFAT and a publish, with no edit between them, made a version in which every file was executable and had a new time.

**Cause** The record had the version's bit, the disk showed another, and a scan took that for an edit.

**Fix** When a fetched file shows the wrong bit, the checkout tries to change it. If the disk won't, that is noted beside the record, with the kind of file system. On that kind,
a recorded file then keeps its recorded bit, as with git's `core.fileMode`. A file with no record has only the disk's bit to go by.

| Option | Why not |
|---|---|
| Go by the kind of file system alone | FUSE is one kind, and a real `chmod` would go unpublished |
| Go by the wrong bit alone | So would every `chmod` after one checkout under a strict umask |
| Try a `chmod` in each scan | A publish writes nothing into the tree |
| Note it in each file's fingerprint | A file dated in the future has none |

**Test** `TestADiskThatKeepsNoModesChangesNone`, seen to fail without the fix, and `TestAFileThatAUmaskHasStrippedShowsNoDiskWithoutModes`. The tester's script passes.

**Cost** A file beside the record, which 0.4.0 ignores. A copy that 0.4.0 made is judged as before until a checkout has fetched such a file, as `--discard .` does.

**For the changelog** A working copy on exFAT, or another disk that keeps no modes, published every file as executable. Check such a copy out afresh.
