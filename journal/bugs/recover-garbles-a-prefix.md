# Recover garbles a prefix

State: fixed

**Found by** a model that tested the operator's tools.

**How it showed** After a recovery, a key's prefix that wasn't UTF-8 named another folder.

**Cause** The recovery's command went through JSON.

**Fix** It is applied without being encoded. Only the snapshot after it was ever stored.

**Test** `TestARestoreKeepsPrefixesAndClaimsNoPath`.

**Cost** None.
