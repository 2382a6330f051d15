# After a recovery, a rerun undoes a revert that was made on 0.8.0

State: partly fixed (not for a revert with a message of its own, or whose version has expired, unless a backup has it)

**Found by** a model that ran [the fix for 0.8.0's jobs](job-that-first-ran-on-0.8-undoes-a-revert-under-a-new-key.md) through each kind of recovery. 0.8.0 has the fault too.

**How it showed.** A job was reverted on 0.8.0. The origin was upgraded, and then recovered from mirrors or from 0.8.0's backup. The job's rerun under a new key brought the package back.

**Cause.** [The guard for such reruns](recovery-forgets-which-jobs-were-reverted.md) goes by the checkpoint's list of reverts, which 0.8.0 didn't keep.

**Fix.** A retained version that came with no log counts as a revert if its root has the message that `slipway revert` gives by default. It is treated as a large one, whose trees tell its paths. Nothing new is stored.

**Test.** `TestARevertThatNoCheckpointListsIsNotUndoneAfterARecovery` in `e2e`, seen to fail without the fix.

**Cost.** An ordinary publish with a message such as `revert 12` is guarded in the same way, so to put back what it took away may need `--allow-undo`.

## With 0.8.0's backup

The first fix left out a revert with `-m`, and one whose trees no server has. The backup's audit log names both, with their paths.

**Fix.** In the week after a recovery, the leader reads the audit log back through the versions that came with no requests, and treats the reverts there as if the checkpoint listed them. Nothing new is stored.

The case, with `-m "it was bad"` and 0.8.0's own program:

| Recovered from | Before | After |
|---|---|---|
| The backup and a mirror | the package came back | refused |
| The backup alone | the package came back | refused |
| A mirror alone | the package came back | the package came back |

**Test.** `TestARevertThatOnlyTheAuditLogNamesIsNotUndoneAfterARecovery` in `internal/origin`, seen to fail without the fix. It can't run 0.8.0, so later reverts push the one in question out of the checkpoint, and the backup's requests are left out.

**Cost.** In that week, each leader's first publish waits for one reading of up to 20,000 versions of the audit log. That wasn't timed at full size; [another reading of all of it](keep-times-reads-the-whole-audit-log.md) takes 4 to 12 s after 3 million changed paths.
The first change of a path that those reverts changed may need `--allow-undo` in that week, however old the revert is.

## What remains

- On a mirror, 0.8.0's revert with `-m` has the same bytes as any publish, so nothing can tell it if no backup has it. `TestKnownARevertWithItsOwnMessageThatNoCheckpointListsIsNotUndone` shows that.
- Where no server has the version before a revert, [the limits for 0.9.0's own reverts](recovery-forgets-which-jobs-were-reverted.md#what-nothing-can-tell) hold, and the week is one of them. The audit log isn't read after that week even where a tag keeps that version, so that the reading doesn't go on for good.
- A part of the audit log that can't be read ends the search, until the next leader.

A backup that is taken after the upgrade has all of it.
