# An ignored folder hides the deletion of what it replaced

State: fixed

**Found by** a model that tested this round's code independently.

**How it showed** A published symlink stayed, after a folder that `/incoming/` ignores took its place.

**Cause** The name was judged only by what the disk holds.

**Fix** The recorded entry is judged by its own kind.

**Test** `TestAnIgnoredFolderDoesNotKeepTheFileThatItReplaced`. Seen to fail without the fix. The tester's script passes.

**Cost** None.

**For the changelog** A file or symlink that an ignored folder has replaced is now deleted.
