# A stray start locks a one-node origin out of its own folder

State: fixed

**Found by** a model's independent test of this round's fixes. The fixes to bugs 3 and 14 caused it.

**How it showed** After a reboot the node was started twice on an empty folder. On its own folder it then refused to lead for good, and offered only `recover`.

**Cause** The stray history had a higher term. Its mark passed for a later state of the real log, and that doubt was saved in the log.

**Fix** The mark of a node that has no peer names the oldest boot in its log's record. A disk that has committed that far without it is another history, and no backup.
Nothing is saved against it. If it has a lower term or fewer entries than the mark's, the node waits for a vouch or a reboot, and `status` gives the command.

**Test** `TestAStrayStartDoesNotLockASoleVoterOutOfItsFolder` and `TestASoleVoterDoesNotGoBackToAStrayFolderForItsHigherTerm` fail without the fix. The tester's script passes.

**Cost** One vouch, where 0.4.0 needed none. One more field in the mark.

**What failed, and wrong guesses** The first plan was to ignore a mark of another history. But the node can't tell which folder is the stray one, and would then have taken publishes on it at the next mistake.

**For the changelog** A one-node origin that has run on two folders with different histories may ask for `member vouch` before it publishes.

## In 0.6.0

This fix is deleted. A lone node [no longer goes on unasked](../old-disks.md#one-node) from an empty folder or a copy, and any folder that differs from its mark waits for the admin.
