# A mount hears of no order while its first mirror is frozen

State: fixed

**Found by** a model's independent test of the readers. 0.4.0 never listened at all.

**How it showed** The mount gave a cached file a minute after its second mirror and the origin had taken it down.

**Cause** The whole search had about a second, and the first server took all of it, every time.

**Fix** An `open` still waits for about a second, but the search goes on in the background.

**Test** `TestListenHearsOfAnOrderPastSilentMirrors`. Seen to fail without the fix. The tester's case passes.

**Cost** None. Beside silent mirrors, the order takes a second more for each wave of them.
