# A deleted folder that holds an ignored file is published again

State: fixed

**Found by** a model that read this round's fixes. A test confirmed it.

**How it showed** The repository deleted a folder in which a working copy had an ignored file of its own. After `checkout`, the next publish added the folder again, empty.

**Cause** The folder stayed on disk but left the record, so it passed for a local addition. So did one that `--discard` couldn't remove.

**Fix** It stays in the record, as the folders of [spared published files](new-unignored-file-comes-back.md) did. `--check` doesn't count it as a difference from the head.

**Test** `TestADeletedFolderThatHoldsAnIgnoredFileIsNotPublishedAgain`, seen to fail without the fix, and `TestADiscardedFolderThatHoldsAnIgnoredFileIsNotPublished`.

**Cost** None.

**For the changelog** A deleted folder no longer comes back empty from a working copy that has an ignored file in it.
