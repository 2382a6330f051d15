# A one-node origin that once had a peer takes a tried backup, or is locked out

State: fixed

**Found by** a model's independent test of this round's fixes. 0.4.0 takes the backup too. The lock-out came from the fixes to bugs 3 and 14.

**How it showed** A one-node origin had been moved with `member add` and `member remove`, or had had a mistyped member. On [a backup that was tried elsewhere](new-tried-backup-leads-past-mark.md) it led with no vouch,
and used numbers again. After [one start on a copy](new-start-on-copy-locks-out-right-disk.md) it refused its own folder for good. The tester also found the trial with the same term, which is on the first page.

**Cause** The checks for branches were made only for a log that had never had a second member.

**Fix** They are made for any log that has one member now, both as committed and at its end. All that they need is that such a log is never truncated.

**Test** `TestATriedBackupOfASoleMemberThatHasHadAPeerWaitsForAVouch` and `TestAStartOnACopyDoesNotLockOutASoleMemberThatHasHadAPeer`, seen to fail without the fix.
`TestAPlainBackupOfASoleMemberThatHasHadAPeerTakesNoVouch` guards the other side. Both of the tester's scripts pass, in each of their forms.

**Cost** As for a node that was always alone: one vouch after it has run on a copy or on another machine.

**For the changelog** Nothing beyond the two pages above.

## In 0.6.0

This fix is deleted. A lone node [no longer goes on unasked](../old-disks.md#one-node) from an empty folder or a copy, and any folder that differs from its mark waits for the admin.
