# `stat` kept a mount's taken-down file readable

State: fixed

**Found by** a model that tested clients and connectors.

**How it showed.** A program that called `fstat` before each read of an open file still read it minutes after the order.

**Cause.** The mount refuses an open file when the kernel renews its attributes for a read. A `stat` or a lookup renewed them unchecked.

**Fix.** Those still succeed, but the kernel may keep their answer for no time.

**Test.** `TestAStatDoesNotPutOffTheCheckOfATakenDownFile`, seen to fail without the fix.

**Cost.** A `stat` may wait for the mount to ask about orders, as an open does, once in 5 s.
