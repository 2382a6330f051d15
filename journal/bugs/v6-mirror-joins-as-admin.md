# A mirror joins the fleet as the admin, and can't be removed

State: fixed

**Found by** a model that [followed the manual as a newcomer](../newcomer.md).

**How it showed** A mirror with no key took `admin.key` from `SLIPWAY_KEY`, and checked in as `admin`. Once stopped it counted as silent, so `status --wait N --fraction 0.9` exited 6, and `revoke admin` exited 4.

**Cause** The variable serves every command, and the admin may do everything. A silent mirror leaves the register after 7 days or when its grant is revoked, and the admin has no grant.

**Fix** A mirror takes only a mirror's key from the variable. The register drops `admin` as soon as it is silent, which also covers mirrors of earlier releases.
To refuse `--key admin.key` too was weighed, but that key is promised to do everything. Such a mirror is never listed for clients.

**Test** `TestAMirrorLeavesTheAdminsKeyInTheEnvironmentAlone` and `TestAMirrorThatWasGivenTheAdminsKeyIsNotAwaitedOnceItStops`, seen to fail without the fix.

**Cost** A mirror that relied on the variable runs on without reporting, and warns if it has an address to advertise.
