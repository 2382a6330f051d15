# The guards on a landing's own changes don't see the stage

State: fixed

**Found by** a model that tested stages independently, before their release.

**How it showed** With `--from-stage --overwrite`, an index sent to `current/` silently replaced the staged symlink `current` with a folder.
Deleting a staged file warned that there was no such path, and could be refused as a mass deletion of "1 of the 1 entries".

**Cause** The command's own changes apply after the stage's, but those rules looked at the head.

**Fix** They look at the tree to which the changes apply. So does the rule against copying a file over a folder.

**Test** `TestALandingsOwnChangesMeetTheStages`, seen to fail without the fix.
