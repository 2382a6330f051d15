# A slot that is checked out under its own name is judged by its old record

State: fixed; with `--prune`, a restore that leaves the same disk as edits do is taken for edits

**Found by** a model that tested this round's fixes independently.

**How it showed** A job refilled the idle directory from the live one, ran `checkout` on it and only then repointed the link. A reverted package passed for a local
edit, and the next publish sent it again.

**Cause** A refill outdates a directory's record, and a checkout looked for one only through the name that it was given.

**Fix in 0.5.0** If a local edit repeats a change that a later record under the same prefix has taken, a checkout names every edit that this record has too.
[Records](../records.md#a-refilled-directory) has the options.

**Test** `refill.txt`, `TestARefillDoesNotRepeatARevertedDeletion`, `TestARefillDoesNotDeleteWhatItsSourceNeverHad`, `TestARefusedPublishDoesNotHideARefill`,
`TestFinishingAnInterruptedCheckoutDoesNotHideARefill` and the refills in `TestRandomHistoriesLoseNothing`. The script was seen to fail without any fix, and the third to
fifth with the earlier ones. The tester's script passes.

**Cost** While another copy's record is later, a checkout scans the whole tree.

**What failed** The first fix judged "later" by the folder that holds the record. A refused publish changes that too, and so did finishing an interrupted command, so either
hid a refill. The second fix, for [the edits that the first refused](new-other-copy-breaks-checkout.md), missed a source that had never been checked out.

**What 0.5.0 left** A refill and the same edits made by hand leave the same disk, so only a record can tell them apart. None does if the source:
- has another state folder (`TestARefillFromAnotherAccountsCopyDoesNotUndoARevert`);
- was last used before this directory, or brings no change of its own. A file that it lacks then passes for a deletion, and taking that for a refill would refuse
  every deletion of a file that some copy has yet to fetch (`TestARefillFromAnOlderCopyDeletesNoFile`);
- has been checked out since the refill, or was interrupted before it had recorded its publish.

Each of these leaves the same files, records and history as an edit by hand, which a checkout must keep. Inodes don't differ either, since rsync leaves unchanged files alone.
Searching the history for reverts would catch the first only until those versions expire, and would refuse a change that is made again on purpose.
`checkout --discard .` after a refill is always right.

A model then showed both on 0.5.0 with exit 0: an acknowledged file deleted after `rsync -a --delete` from an older copy, and a reverted one published again after the
state folder was copied without its times, by which records were ordered.

**Fix in 0.6.0** The disks were the same only because nothing of the record lay in the tree. A checked-out tree now has [a token](../copy-tokens.md), records are
ordered by a counter, and the search is gone. `token.txt`, the two tests above and `TestALinkMayBePointedBackOnlyAtALaterRecord` were each seen to fail without their part.

**Fix in 0.7.0** A refill round the token leaves the same bytes as edits, but seldom the same inodes. `refill.go` looks for two signs, and then refuses deletions and returns to earlier content.

| Sign | Catches | Why ordinary work lacks it |
|---|---|---|
| Each unchanged file lies under a name at the top that was born after the record saw the file, one such name is a folder, and the token is untouched | `rm -r TREE/*; cp -a OTHER/* TREE` | `chmod -R` and hard links move no birth time, and index tools leave the pool alone |
| A file is back to earlier content with an earlier time, and unchanged files were written too | `cp -a OTHER/* TREE` | A rollback by hand or by rsync touches only what differs |

My first guess for the second sign was that all files would be touched, but those that the source lacks aren't. The first sign at first refused snapshots behind a repointed link.
A third sign was built and undone: no token yet, a deletion, and a file older than the one that it replaces. It caught a restore between a tree's first two publishes, but a tester showed that a second publish of an earlier build looks just the same.
The origin's history adds nothing: it shows that a file was published, which the record knows. `refill_round_token.txt` fails without the change.
It costs one `lstat` in most publishes and at most about 2,000. A job that empties its folder and builds it again now needs `--base` or `--allow-undo` to delete, as one that makes a new folder does.

**What remains** `rsync -a --delete` from an older copy, with the token excluded or not yet written, can make just the calls that `rm fix.deb` makes. If the job then regenerates its index, no byte or time tells the two apart.
To refuse one is to refuse the other, which is the manual's way to delete a file and to follow a master. No fix is possible for that. A refill of one folder, or on a disk that keeps no birth times, passes too.

**A second reading,** by a model that wrote none of this: it holds where the token is excluded, since the restore then is an `rm`. It doesn't where the token is not yet written. Left to try: have the first publish write one, which such a restore would remove, at the price of a hidden folder in every imported tree.

**A token at the first publish** was then built, and undone. Ten tests failed, most for refusing plain use: a snapshot behind a repointed link, a first publish that is refused and run again, and a tree that a second runner publishes.
A token that only its own record heeds would spare some of those, but would still lie in every build folder, where release day's `diff -r` fails on it.

**A sign for a flat tree** was built and undone too: every unchanged file is new, and at least two have their recorded times, as after `cp -a`. It caught the refill, but a tester showed that `tar -x` or `install -p` over a flat tree, and then a deletion, leave the same disk.

**Fix in 0.8.0** A deletion is [declared](../declared-intent.md). The tests in `knownrefill_test.go` show that one folder, a flat tree, and a restore that only removes a file are all refused without `--prune`.
