# The first `pin` after a withdrawal still lists the mirror

State: fixed

**Found by** a model's independent test in this round.

**How it showed** `pin --for apt` named a mirror that had been revoked, or unlisted for a takedown, and apt got the taken-down file from it.

**Cause** A newer list was fetched in the background, for the next command, and only once the cached one had aged.

**Fix** `Holders` first fetches the latest list that any head spoke of, or any list if no head was asked for. It drops holders that a refreshed list lacks.

**Test** `TestTheFirstHoldersAfterAWithdrawalLeaveTheMirrorOut`, seen to fail without the fix. The find's script passes.

**Cost** `pin` fetches the list whenever that has changed, which in a large fleet is most times.

**For the changelog** `pin` no longer sends a package manager to a mirror that has been withdrawn since the last pin.
