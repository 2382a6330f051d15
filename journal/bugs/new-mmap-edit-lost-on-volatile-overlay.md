# An edit through a mapping is never published from some overlays

State: fixed

**Found by** a model's independent test of the fix for [bug 11](011-edit-never-published.md). 0.4.0 has it too.

**How it showed** On an overlay that was `volatile`, or over tmpfs, a second write through a mapping was never sent.

**Cause** The scan cleaned an overlay's pages with fdatasync, which there succeeds and does nothing.

**Fix** It asks for the file's extents with `FIEMAP_FLAG_SYNC`, which reaches the underlying file whatever the options. Where that fails, as on tmpfs, the fingerprint isn't trusted.

**Test** `TestAnEditThroughAMappingIsSeenOnAnOverlay`. Its part in memory was seen to fail without the fix. The volatile part wasn't, on a disk that other programs were syncing.
The tester's script, which has a disk of its own, showed both and now passes.

**Cost** Every scan reads the files of a layer whose file system has no FIEMAP.

**For the changelog** Nothing beyond bug 11's.
