# 43. Deletions are dropped with exit 0

State: fixed

**Found by** the project's own journal or manual, and reproduced by a model on 0.4.0.

**How it showed** A file deleted from a renamed tree, or in an incremental tar, stayed published.

**Cause** A tree with no record only added. A tar's listings were skipped.

**Fix** A tree with no record is refused if the head has one of its files and also paths that it lacks; that holds until it has once been published whole. An
incremental tar is refused unless its members and `--delete` give what restoring it would.

**Test** `links.txt`, `incremental_tar.txt` and the random histories. Both scripts were seen to fail without the fix, the first at an earlier step. `whole_sets.txt`
expected the warning, and now expects the refusal. The cases renamed-tree-drops-deletions and incremental-tar-drops-deletions pass.

**Cost** A machine that keeps no state must give `--base`, if the head has files that its tree lacks. A renamed tree that shares no file with its prefix still only
adds.

**For the changelog** A moved or copied tree, and an incremental tar, now exit 3 where they would have left deleted files published. Look for such files with `--sync
--dry-run`.
