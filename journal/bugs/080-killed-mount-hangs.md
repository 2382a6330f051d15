# 80. A killed mount can't die, and hangs its readers

State: fixed

**Found by** a model's independent test of 0.4.0.

**How it showed** After SIGKILL a thread stayed in state D, and readers and the next mount hung.

**Cause** Storing a page in the kernel waits, unkillably, for a read of that page. After the kill nobody answers the read, and the waiting thread
keeps the connection open.

**Fix** The mount sends no notification at all. It reads ahead into its own memory.

**Test** `TestAMountThatIsKilledDuringACopyEnds`, seen to fail on 0.4.0's program. The case mount-kill-deadlocks passes.

**Cost** As for bug 61.

**For the changelog** A mount that was killed during a copy could hang for good.
