# An interrupted slow-disk bench hangs every loop mount

State: fixed, but for SIGKILL

**Found by** a model, which sent SIGTERM to `slipway-lab bench slow-update`.

**How it showed** The bench never exited, and every `losetup` and `mount -o loop` on the machine then hung.

**Cause** `umount` was given the cancelled context, and didn't run. The kernel unmounted ext4 as the process exited, and waited for writes to a FUSE file that this process had served.

**The fix** The disk's commands ignore an interrupt. The test is `TestAnInterruptedBenchStillRunsItsDisksCommands`. The real bench wasn't interrupted again, since the machine was shared.

**What is left** SIGKILL can probably do the same. Aborting the bench's connection in `fusectl` ends the hang.
A second process that keeps the mount namespace until the bench has gone should prevent it. That wasn't built, since a test of it can hang a shared machine's loop devices.
`TestKnownADisksServerOutlivesAKilledBench` shows only the cause, with FUSE and no loop device.
