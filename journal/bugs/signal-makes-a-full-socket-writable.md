# A signal makes a full socket pass for writable

State: fixed

**Found by** a model that repeated new tests under the race detector.

**How it showed.** `TestACrowdsSocketsFitTheirMemory` failed in 2 runs of 20: a socket held 58,786 bytes, which is exactly two rations. The next 560 runs passed, with and without load.

**Cause.** The check of a socket took any error from `poll` for readiness, so that the write would meet it. But a signal interrupts even a `poll` that doesn't wait, and Go sends signals to preempt goroutines. A download then wrote its next ration early. Users lost only a little memory.

**Fix.** It polls again. A test of consensus that slept in `poll` had the same fault.

**Test.** `TestASignalMakesNoFullSocketWritable`, which fails without the fix. Under a stream of `SIGURG` from another process, the first test failed 39 runs of 40 before, 13 times with those very 58,786 bytes, and none of 40 after.

**Cost.** None.

**What failed.** More load and more repeats never showed it again. Only sending the signals did.
