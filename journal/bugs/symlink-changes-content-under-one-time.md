# Symlink changes content under one time

State: fixed

**Found by** a model that tested mirrors, the store and the HTTP server.

**How it showed** When a symlink's target passes through `current/..` and `current` changes from a symlink to a real folder (an unusual layout), the path gets other bytes under the same Last-Modified, so `wget -N` of the new version exits 0 with the old file.

**Cause** Tree.ResolveAvoiding in internal/format/manifest/tree.go raises the stamp only by the symlinks that it follows, not by a folder that it leaves by "..".

**Fix** By a model. A folder that a symlink enters by name and leaves by `..` raises the time.

**Test** `TestAFolderThatASymlinkPassesThroughDatesItsFile`, which fails on 0.6.0.
