# 99. A read-only disk stops serving, and an old `--id` is refused

State: fixed (ids that an earlier release or a recovery without the log had forgotten are still refused)

**Found by** the project's own journal, and reproduced by a model on 0.4.0.

**How it showed** A node whose file system had turned read-only exited at its next start. A job that was run again after 20,000 decisions was refused, and told
to take a new id.

**Cause** The store needed to write to take its lock and tidy its index, and the store and the log allowed only for a full disk. The state keeps only a filter
of older names.

**Fix** A read-only file system counts as a full one, and the store takes its lock on it without writing. The permanent record now has each version's `--id`,
and the leader looks there for one that the state has forgotten.

A request that changed nothing leaves no act, and 0.4.0 kept no names. Those are refused as before, which publishes nothing twice. The names that 0.4.0 dropped
are nowhere, so no fix is possible for those. Recording the requests that change nothing wasn't tried: a timer's would grow the permanent record without end.
Nor is it safe to take a name that the record lacks for such a request, and answer that nothing changed. The filter also holds 0.4.0's names, and mistakes some new ones for used, so a real change would be dropped with exit 0.
Running it again is no better: it would undo whatever was published since.

**Test** `TestANodeStartsAndServesOnAStoreThatHasTurnedReadOnly` and `TestAnIDGivesItsVersionLongAfterTheLogHasForgottenIt`, seen to fail without the fix. The
cases read-only-disk-stops-serving and id-refused-after-20000 pass; only the first of them has a real read-only lock and log.
`TestAForgottenIDThatChangedNothingGivesItsVersion` shows what remains.

**Cost** A new field `id` in the record and in `log --all --json`, which 0.4.0 ignores. The search may read the whole record, and its answer has no counts.

**For the changelog** A node now starts and serves on a disk that has turned read-only. An `--id` that lands under this release returns its version however long
ago that was.

## In 0.8.0

Every named request's outcome goes into [an exact index](../record-with-the-version.md#ids). `TestAnOldIDGivesItsOutcomeFromTheIndex` and `TestNoNewIDIsTakenForAUsedOne` replace the two expected failures.
