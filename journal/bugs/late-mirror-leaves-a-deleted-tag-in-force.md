# A tag's deletion that only a late mirror knew of was undone

State: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** A tag was deleted after the last backup, and `recover` ran without the one mirror that had heard. When that returned, the tag stayed.

**Cause.** `lateTags` passed over a tag whose version agreed.

**Fix.** The tag is deleted, but its version first gets the tag `N.recovered-1`, and the state refuses a late command that would take a version's last tag. An ordinary tag needs no new state, reaches backups, and ends with `tag --delete`.

This had been left open because obeying would let the retired key free tagged releases. That key already could, by giving a tag's name to another version. The same rule closes that.

**Test.** `TestALateCheckpointEndsATagButFreesNoVersion`, which was an expected failure.

**Cost.** The version takes room until the admin deletes the new tag.
