# A running mount keeps a version that a recovery gave up

State: fixed

**Found by** a model's test of 0.5.0.

**How it showed** `v/N` could still be read after `recover` had given N up.

**Cause** A session checked its root once, when it was opened. With everything cached it asked no server that could refuse it.

**Fix** A session checks its root again at each new key list. The mount's question about takedowns, every 5 s while it is in use, now brings key lists too.

**Test** `TestACachedVersionGoesStaleOnceARecoveryGivesItUp`, seen to fail without the fix.

**Cost** With silent servers, entering a version can wait a second or so every 5 s, as opening a file already did. A file that is open keeps what the kernel has cached.
