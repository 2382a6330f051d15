# An add-only key makes a .slipwayignore folder

State: fixed

**Found by** a model that tested keys, embargoes and takedowns.

**How it showed** After `cp pool/a pool/.slipwayignore/x`, working copies failed every publish.

**Cause** Only a path's last name was tested.

**Fix** Every name is.

**Test** `cmd/slipway/testdata/add_only_ignore.txt`, and the case on the real programs.

**Cost** None. A full key can still make such a folder.
