# A dry run passes a tar's hard-linked index

State: fixed

**Found by** a model that tested [the rewritten check](../index-check.md).

**How it showed.** A tar's `Packages` was a hard link to its `by-hash` copy. The dry run exited 0, and the publish 3.

**Cause.** A dry run uploads a file by the name under which it is read, and a hard link's content comes under the first.

**Fix.** The pass that finds the targets of hard links also notes those to which a link gives an index's name, and a dry run uploads them.

**Test.** `TestADryRunJudgesAnIndexThatIsAHardLinkInATar`, which was expected to fail.

**Cost.** None: that pass was made already.

**What remains.** A new file to which only a symlink gives an index's name is still passed unread, as the manual says. The symlink may be in the head, which the publisher doesn't know.
