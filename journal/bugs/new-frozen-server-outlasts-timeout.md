# A read whose servers freeze in mid-transfer ignores `--timeout`

State: fixed

**Found by** a model's independent test in this round. 0.4.0 has it too.

**How it showed** The only named mirror froze during `cat --timeout 3s`, which exited 6 after 68 s without a byte.

**Cause** `--timeout` bounds only the search for a server. A request may be silent for 20 s, a search takes 8 s, and a read makes several such rounds with no deadline across them.

For the same reason a read gave up too soon: behind a proxy that cut replies, `get --timeout 60s` exited 6 after 2 s, while bytes still came.

**Fix** [One clock for the whole read](../read-timeout.md), of the time with no byte from anyone.

**Test** `TestEveryReadFromFrozenServersEndsAtItsTimeout`, `TestAReadGoesOnThroughCutRepliesWhileTheyAddUp` and `TestTheClockStopsWhileOutputIsBlocked`, each seen to fail without its part of the fix.

**Cost** A short timeout now ends a read that a frozen server would have resumed within 20 s.
