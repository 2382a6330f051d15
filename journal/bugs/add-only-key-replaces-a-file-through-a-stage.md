# An add-only key replaces a file through a stage

State: fixed

**Found by** a model that read the origin's core.

**How it showed.** A maintainer published other bytes at a staged path. The builder's rerun, with the newest base, changed nothing in the stage, but settled the conflict.

**Cause.** The rule for add-only keys sees only what changes the preview, and the step recorded that its base had the head's file.

**Fix.** Such a key's step records no knowledge of a file that it would replace. Refusing the step was weighed, but a builder may rightly send what a maintainer has staged.

**Test.** `TestAnAddOnlyKeySettlesNoConflictWithAPublishedFile`, seen to fail without the fix. The model has the rule, but four of its runs did not meet it.

**Cost.** None.

A step that 0.8.0 stored doesn't say whether its key was add-only, and keeps its meaning.
