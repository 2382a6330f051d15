# After `recover` from a backup, a revoked mirror is listed until `grant resume`

State: fixed (a revocation that no note at hand records is [bug 60](060-recover-restores-revoked-key.md))

**Found by** a model's independent test of the operator's tools. 0.4.0 has it.

**How it showed** The new key signed the backup's mirror list, which named a mirror that had been revoked since. It stayed listed until `grant resume`. A stock tool believes a listed mirror's bytes.

**Cause** A suspended mirror counts as granted, and while none can check in, the register keeps the list that it has.

**Fix** `recover` reads `admin.key.revoked` wherever it looks for `admin.key.takedowns`. It revokes the mirrors noted there instead of suspending them, and puts that in the record.
Publishers are still left to `grant resume`, since a suspended one can do nothing.

**Test** `TestARecoveryListsNoRevokedMirror`, which was an expected failure. The tester's script passes.

**Cost** `recover` refuses if that file is there and can't be read.

**What failed, and wrong guesses** To list no suspended mirror would send every client to one node until the keys are resumed. To start from the newest list that a server has would need no notes,
but the new key would then sign the addresses in a thief's list.

**For the changelog** `recover` keeps a mirror off the signed list if `admin.key.revoked` names it. Have that file beside the root key.
