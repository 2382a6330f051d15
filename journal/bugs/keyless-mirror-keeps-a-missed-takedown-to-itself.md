# A mirror with no key keeps a missed takedown to itself

State: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** The only copy of an order was on a mirror with no key. The recovered origin gave the file for good.

**Cause.** Only a check-in could show a displaced checkpoint.

**Fix.** The leader takes a checkpoint from anyone at `/keys/warrants`, and heeds only what its warrants prove. Mirrors with no key, `mirror --once` and old nodes that nobody calls send theirs. One that can't says so.

**Test.** `TestAMirrorWithNoKeyGivesTheOriginATakedownThatARecoveryMissed`

**Cost.** A public route that reads up to 32 MiB, within the server's budget for bodies.
