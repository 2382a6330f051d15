# An origin on 0.4.0 ignores `expect`

State: fixed

**Found by** a model that tested this round's fixes independently.

**How it showed** `revert --to` exited 0 with a concurrent publish left in.

**Cause** The old origin drops a field that it doesn't know.

**Fix** Such a request goes to `publish3`, which it refuses.

**Test** `TestALeaderThatCannotJudgeIsRefused`, against a stand-in. The tester's script passes against 0.4.0 itself.

**Cost** `revert --to`, and `--check` in a working copy, fail while the leader is on 0.4.0.

**For the changelog** Upgrade the origin before the machines that use `--check` or `revert --to`.
