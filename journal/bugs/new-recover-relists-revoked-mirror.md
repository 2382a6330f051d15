# After `recover` from a backup, a revoked mirror is listed until `grant resume`

State: open (no fix has been tried)

**Found by** a model's independent test of the operator's tools. 0.4.0 has it.

**How it showed** The new key signed the backup's mirror list, which named a mirror that had been revoked since. It stayed listed until `grant resume`. A stock tool believes a listed mirror's bytes.

**Cause** A suspended mirror counts as granted, and while none can check in, the register keeps the list that it has.

**Fix** None has been tried. To list no suspended mirror would send every client to one node until the keys are resumed. `recover` could read `admin.key.revoked`, and revoke those keys instead of suspending them.

**Test** `TestKnownARecoveryListsNoRevokedMirror`, expected to fail.
