# A revoked key's copy ran on

State: fixed

**Found by** a model that tested keys, embargoes and takedowns.

**How it showed.** A --copy-from list aimed outside an add-only key's grant is not refused, and still uses a whole core of the leader over two minutes after `revoke`.

**Cause.** Copies were expanded before any check of the grant, and nothing ended the work.

**Fix.** Destinations are checked first, and [the call ends with its key](revoked-key-goes-on-reading-a-stage.md).

**Test.** `TestACopyOutsideTheGrantIsDeniedBeforeItsSourceIsRead`.

**Cost.** A key in force can still keep a core busy within its own folders.
