# 60. `recover` brings a revoked key back

State: partly fixed (a revocation that reached no mirror, whose note is lost, and after which nothing that survives moved on)

**Found by** the project's own journal or manual, and reproduced by a model on 0.4.0.

**How it showed** A key that was revoked after the backup published again.

**Cause** The backup's grants were kept, and no other server knows of a revocation.

**Fix** `recover` suspends every key. `grant resume` puts them into force again, but for those that `revoke` has noted in `admin.key.revoked`. A forgotten step
now stops publishing, with an error that names it. See [the options](../recovery.md#revocations-and-takedowns).

**What remains** A revocation that was made after the backup by 0.4.0, or with another copy of `admin.key`, is not in the notes. That key stays suspended, but
`--all` resumes it: nothing at hand tells it from a sound key. `TestKnownARevocationThatNothingRecordsOutlastsARecovery` shows it.

**Test** `TestARevokedKeyStaysRevokedThroughARecovery`. Seen to fail with the fix taken out. The case recover-restores-revoked-key passes.

**Cost** One more command after each recovery. Until then publishers wait, and mirrors can't check in. The state gains a field and the admin a call, both of
which 0.4.0 can do without.

**For the changelog** `recover` suspends every publisher's and mirror's key: run `slipway grant resume --all` once the node is up. Keep `admin.key.revoked` with
`admin.key`. After a recovery with 0.4.0, check `slipway grants` for keys that you had revoked.

## In 0.6.0

Mirrors keep revocations in the checkpoint. `grant resume --all` [resumes publishers only](../recovery-plan.md#grant-resume---all) if every mirror answered, and one had a checkpoint as late as all other evidence.
`revoke` says so if no mirror has it within 5 s. Mirrors' keys are no longer suspended, so one whose revocation nobody kept is in force again.
`TestResumingAllRevivesNoKeyWhoseRevocationNothingRecords` replaces the expected failure. `TestWhatBecomesOfKeysAndTakedowns` has a row for each kind of evidence.

`TestKnownAMirrorsRevocationThatNothingRecordsOutlastsARecovery` shows what remains.
