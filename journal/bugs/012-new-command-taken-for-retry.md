# 12. A new command is taken for a retry

State: fixed

**Found by** the project's own journal or manual, and reproduced by a model on 0.4.0.

**How it showed** A revert or publish that matched an old, interrupted one exited 0 with that one's number, though the head no longer had the change.

**Cause** A receipt was adopted without a look at the head.

**Fix** With no `--id`, the old outcome is the answer only if the request's base is older than it, if the head still has its changes, or, for a plain revert, if what
it undid hasn't come back. Otherwise the command exits 1 and keeps the receipt, so no number of blind retries lands it twice. A new `--id` publishes it and drops the
receipt.

**Test** `TestARetrySucceedsOnlyWhileTheHeadHasItsChanges`, seen to fail without the fix, and `TestARevertIsNotTakenForARetryOnceItsFileIsBack`. The `--to` part of
`TestARetriedRevertUndoesNothingMore` and the tar half of `TestARetryAppliesOnceThoughUndoneSince` expected exit 0; they now expect the refusal, and still that
nothing lands. The cases revert-to-taken-for-retry and same-changes-taken-for-retry pass.

**Cost** A true retry that has no base, or a new one, exits 1 and names its version if someone has changed its paths meanwhile. `--id` avoids that.

**What failed, and wrong guesses** The first fix asked only the head. Two build machines that share an index would then have failed most retries, as the
fault runner's workload shows.

**For the changelog** A command that looks like an interrupted one, and may be meant anew, now exits 1 if later versions have changed what that published. Give
scripts that retry an `--id`.
