# 12. A new command is taken for a retry

State: fixed

**Found by** the project's own journal or manual, and reproduced by a model on 0.4.0.

**How it showed** A revert or publish that matched an old, interrupted one exited 0 with that one's number, though the head no longer had the change.

**Cause** A receipt was adopted without a look at the head.

**Fix** With no `--id`, the old outcome is the answer only while the head has its changes. Otherwise the command exits 1 and keeps the receipt, so no number of blind
retries lands it twice. A new `--id` publishes it and drops the receipt.

**Test** `TestARetrySucceedsOnlyWhileTheHeadHasItsChanges`. Seen to fail without the fix. `TestARetriedRevertUndoesNothingMore` and the tar half of
`TestARetryAppliesOnceThoughUndoneSince` expected exit 0; they now expect the refusal, and still that nothing lands. The cases revert-to-taken-for-retry and
same-changes-taken-for-retry pass.

**Cost** A true retry exits 1, naming its version, if someone has changed its paths meanwhile. `--id` avoids that.

**For the changelog** A command that repeats an interrupted one now exits 1 if later versions have changed what that published. Give scripts that retry an `--id`.
