# A start on a copy locks a one-node origin out of its own folder

State: fixed

**Found by** a model's independent test of this round's fixes. The fixes to bugs 3 and 14 caused it.

**How it showed** After a reboot the node was started once on a copy of its folder. On its own folder, which had later versions, it then refused to lead for good, and offered only `recover`.

**Cause** The copy's term was higher, so its mark passed for a later state of the real log. [The earlier fix](new-stray-start-locks-out-right-disk.md) compared only the oldest boot's name, which a copy shares.

**Fix** A sole voter's mark also lists its last 16 named boots and where its last 16 terms began (`replica/branch.go`). A disk that contradicts one has branched, and waits for a vouch.
That is saved in its log, since a backup that was once started looks the same, and must not lead after a reboot. A plain backup still takes no vouch.

**Test** `TestAStartOnACopyDoesNotLockASoleVoterOutOfItsFolder` fails without the fix. `TestABackupThatWasOnceStartedDoesNotLeadEvenAfterAReboot` and
`TestAPlainBackupIsNoBranchAndTakesNoVouch` guard the other side. The tester's script passes.

**Cost** One vouch, where 0.4.0 needed none. A false vouch for a backup that was once started is now taken. One more field in the mark, and one more value in the log.
A folder that has logged nothing since it was copied is a true earlier state of the copy, and is still refused: the copy has all that it has, so go on with that.
A branch from before both lists is refused too, and needs `recover`.

**For the changelog** A one-node origin that has run on a copy of its folder may ask for `member vouch` when it is back on its own.

## In 0.6.0

This fix is deleted. A lone node [no longer goes on unasked](../old-disks.md#one-node) from an empty folder or a copy, and any folder that differs from its mark waits for the admin.
