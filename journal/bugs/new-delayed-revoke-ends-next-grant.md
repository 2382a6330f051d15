# A delayed copy of `revoke` ends the name's next grant

State: fixed (but for a leader or an admin on 0.4.0)

**Found by** a model's reading of the code, and then shown with a relay that delays one connection.

**How it showed** The admin replaced a key with `revoke` and `grant`. The first try of the `revoke` had timed out, arrived after the `grant`, and revoked the new key.

**Cause** The call named no key.

**Fix** A new call, `revoke2`, does. The leader refuses it if the name has another key. The log's command is unchanged.

**Test** `TestADelayedCopyOfARevocationSparesTheNamesNextKey`, seen to fail without the fix.

**Cost** `revoke` exits 3 if somebody replaces that key while it runs.

**For the changelog** A `revoke` that the network has delayed no longer ends a later grant of the same name.
