# A dry run passes a tar's hard-linked index

State: open

**Found by** a model that tested [the rewritten check](../index-check.md).

**How it showed.** A tar's `Packages` was a hard link to its `by-hash` copy. The dry run exited 0, and the publish 3.

**Cause.** A dry run uploads a file by the name under which it is read, and a hard link's content comes under the first.

**What was done.** Nothing yet, but the manual says so. The publish itself is still refused.

**Test.** `TestKnownADryRunJudgesAnIndexThatIsAHardLinkInATar`, expected to fail.
