# `recover` from an old backup leaves newer members valid

State: fixed, with [a later fix](members-newer-than-the-backup-lose-a-publish.md)

**Found by** a model's independent test of this round's fixes.

**How it showed** Two members that were added after the backup came back with their old disks, and acknowledged a publish that was made with the new `repo.toml`. It was lost.

**Cause** Credentials are voided by id, and `recover` took ids only from its config and the logs.

**Fix** It also takes them from the configs beside its files, and from `repo.toml`, in which each change of members now notes them all. And `grant resume` or `member add` puts the recovery's key list in `repo.toml`, which publishers and admins show
to the leader. That stops an old node whatever its id. See [the options](../recovery.md#members-that-the-disk-never-knew).

**Test** `TestRecoveryVoidsNewerMembersWhoseConfigsAreAtHand`, `TestTheNewRepoTomlStopsMembersThatARecoveryNeverKnew`, both seen to fail with the fix taken out. The tester's script passes.
`TestKnownRecoveryVoidsNewerMembersWhoseConfigsAreElsewhere` has a part for the ids in `repo.toml`, seen to fail without the fix, and one that shows what remains and is expected to fail.

**Cost** `repo.toml`'s authority gains PEM blocks, which 0.4.0 ignores. So where nothing at hand names a member, as with a `repo.toml` from before it joined, a publisher on 0.4.0 is not protected, and a stolen disk's credential is not
void. Reading the list holds the head for up to a second, once after each recovery.

**For the changelog** After a recovery, hand out the `repo.toml` that `grant resume` leaves. It now also stops members that joined after the backup.

## In 0.7.0

The rest is [fixed](members-newer-than-the-backup-lose-a-publish.md), and its test is an ordinary one.
