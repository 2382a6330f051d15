# A change of case is half checked out

State: fixed

**Found by** a model's independent test of [the fix for changes of case](new-case-rename-deletes-published.md), on exFAT over FUSE.

**How it showed** A checkout that was refused, because `Pkg` held a local file and `pkg` was to be made, had already removed the rest of `Pkg`. And a
checkout of the rename of `a` to `A` exited 1, with the folder's files gone until it was run again a second later. So did `--discard .` just after a refused clash.
A version that added both `NEW` and `new` gave exit 1 after the removals, where the manual says 3. Nothing was lost.

**Cause** The first check took a folder's removal for granted. FUSE goes on answering for any spelling that has been looked up, for a second after the name has gone,
and both a scan and a refusal look up other spellings. Two new names meet only in the download, whose error wasn't a conflict.

**Fix** A twin counts as removed only if the steps remove all that the disk has in it. After the removals, a checkout waits until the disk has stopped answering
for each name that replaces a twin, for 5 s at most. New names are compared with each other first, if the tree's top is seen to ignore case. Otherwise the download's refusal is a conflict too.

**Test** `TestAChangeOfCaseIsRefusedWhileTheOldFolderHoldsALocalFile`, `TestAChangeOfTheLastLettersCaseIsCheckedOut`, `TestADiscardSettlesAClashOfCaseThatHasJustBeenRefused`
and `TestTwoNewNamesThatDifferOnlyInCaseAreAConflict`, each seen to fail without its fix.

**Cost** Up to a second in such a checkout on FUSE. In an empty tree, two new names that clash leave the checkout interrupted, since only a write shows that it ignores case.

**What failed** Choosing a safer spelling to try can't work: any may be the one that comes next.

**For the changelog** Nothing.
