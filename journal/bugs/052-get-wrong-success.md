# 52. `get` exits 0 without a named file, or with one name's bytes under another

State: fixed

**Found by** a model's independent test of 0.4.0.

**How it showed** `get dists dists/stable/Release`, where `stable` leads out of `dists`; `Makefile` and `makefile` on exFAT.

**Cause** A path spelled within a selected folder was dropped, wherever it led. A download renamed over whatever the disk took for the same name.

**Fix** Such a path must resolve inside that folder, or the command refuses. A download notes the folded names in each open folder; on a repeat it
tries whether that folder ignores case, and refuses if so. `checkout` downloads the same way.

**Test** `TestAPathThatLeavesASelectedFolderIsRefused`, `TestNamesThatTheDiskCantTellApartAreRefused` (on exFAT). Seen to fail without the fix. Both
cases pass.

**Cost** About 10 MB for a folder of 500,000 names.

**For the changelog** `get` and `checkout` refuse names that differ only in case on a disk that can't hold both, and `get` a path that its copy would
lack.
