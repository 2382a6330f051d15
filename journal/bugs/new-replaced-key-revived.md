# A second recovery revives a key that a `grant` replaced

State: fixed

**Found by** a model, as a lead from its independent test of this round's fixes.

**How it showed** A `grant` over a suspended name revoked the old key. After another recovery from the same backup, `grant resume --all` put it into force.

**Cause** Only `revoke` wrote to `admin.key.revoked`.

**Fix** `grant` notes the suspended key that it replaces, before it sends the grant.

**Test** `TestAKeyThatAGrantReplacedStaysRevokedThroughASecondRecovery`, seen to fail with the fix taken out.

**Cost** If that grant then fails, `grant resume` revokes the old key all the same.

**For the changelog** Nothing: 0.4.0 suspends no keys.
