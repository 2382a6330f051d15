# After a recovery, a rerun undoes a revert that was made on 0.8.0

State: partly fixed (not for a revert that had a message of its own, or whose version has expired)

**Found by** a model that ran [the fix for 0.8.0's jobs](job-that-first-ran-on-0.8-undoes-a-revert-under-a-new-key.md) through each kind of recovery. 0.8.0 has the fault too.

**How it showed.** A job was reverted on 0.8.0. The origin was upgraded, and then recovered from mirrors or from 0.8.0's backup. The job's rerun under a new key brought the package back.

**Cause.** [The guard for such reruns](recovery-forgets-which-jobs-were-reverted.md) goes by the checkpoint's list of reverts, which 0.8.0 didn't keep.

**Fix.** A retained version that came with no log counts as a revert if its root has the message that `slipway revert` gives by default. It is treated as a large one, whose trees tell its paths. Nothing new is stored.

**Test.** `TestARevertThatNoCheckpointListsIsNotUndoneAfterARecovery` in `e2e`, seen to fail without the fix.

**Cost.** An ordinary publish with a message such as `revert 12` is guarded in the same way, so to put back what it took away may need `--allow-undo`.

**What remains.** On a mirror, 0.8.0's revert with `-m` has the same bytes as any publish. The audit log in 0.8.0's backup does tell, but isn't read for this; there was no time to try that. A backup that is taken after the upgrade has all of it.
`TestKnownARevertWithItsOwnMessageThatNoCheckpointListsIsNotUndone` shows the first.
