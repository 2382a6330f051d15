# A tag's name that survives nowhere can be used again

State: partly fixed (a name that no log, backup, mirror or note has)

**Found by** a model that read the manual.

**How it showed.** It was not run. A recovery whose sources all predate a tag lets its name go to another version. And a mirror that is behind still resolves a deleted tag.

**Cause.** Nothing that is left has the name. The mirror hasn't heard of the deletion.

**Fix.** None is possible. Two histories that differ only in the lost tag leave the same bytes, and `tag NAME` must be refused in one and succeed in the other.
A mirror that is cut off must go on serving, and what it gives under the name is still that tag's one version.

| Option, weighed but not built | Why not |
|---|---|
| Acknowledge a tag only once a mirror has it, as `revoke` does | It narrows the case, but that mirror may be lost too. Tags are made by release jobs, which would then fail whenever they can reach no mirror. |
| After a doubtful recovery, need a flag for a new name | Whoever gives the flag knows no more than the origin does. |
| Clients ask the origin about each tag | Tags would stop working while it is down. |

A mirror that shows the name within a week does end its second meaning, now [also from behind NAT](late-checkpoint-behind-nat-is-ignored.md).

**Test.** `TestALateCheckpointEndsATagButFreesNoVersion` covers the late mirror.

**Cost.** None.

**A second reading,** by a model that wrote none of this: it holds for a name that survives nowhere, and for the mirror that is cut off. But `tag` still succeeds with no copy outside the origin. Left to try: note the name beside the key, for `recover` to read, and exit 6 only if neither that note nor a mirror has it, as `takedown` does.

## The admin's notes

**Fix.** By a model. With the admin's key, `tag` notes each tag and deletion in `admin.key.notes`. `recover` keeps such a tag or, if its version is lost, asks and leaves the name taken.

| Option | Why not |
|---|---|
| Notes beside a publisher's key too | That key is on another machine, often a throw-away one, where `recover` doesn't look. |
| Exit 6 unless a note or a mirror has it | A release job has no note, and need not be able to reach any mirror. |

**Test.** `TestARecoveryKeepsTheTagsThatOnlyTheAdminsNotesHave` in `e2e`, seen to fail without the fix. `TestKnownATagsNameThatNothingRecordsStaysTaken` shows what remains.

**Cost.** The admin's `tag` fetches the checkpoint, for 5 s at most, and warns if it can't write the note.
