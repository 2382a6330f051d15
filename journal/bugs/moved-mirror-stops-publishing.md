# A mirror that has moved stops publishing

State: fixed

**Found by** a model that tested the lease.

**How it showed.** Beside a dead node, every publish exited 6 though the mirror was current.

**Cause.** [The lease](../left-behind-lease.md) asked only the URLs of its last renewal.

**Fix.** Witnesses are known by name, and those that are revoked or have stopped cleanly are left out.

**Test.** `TestAMirrorThatIsAccountedForIsNoSignOfACut`

**Cost.** None.
