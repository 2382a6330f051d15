# Record says recover changed every path

State: fixed

**Found by** a model that tested the operator's tools.

**How it showed** After a recovery on an empty folder, `log --all --path` named `recover` for every file.

**Cause** Its act was a difference from the empty log's head.

**Fix** It is a difference from the content, unless the log's head is given up.

**Test** `TestARestoreKeepsPrefixesAndClaimsNoPath`.

**Cost** Acts that 0.6.0 has written stay as they are.
