# An open stage's returned revisions become an embargo

State: fixed

**Found by** a model that ran builders beside random recoveries.

**How it showed.** Revisions came back as `incoming.recovered-1`. A builder that staged its package again exited 3.

**Cause.** The new name lacked the open mark.

**Fix.** The stage that takes returned revisions is open if their name is open here and they were no embargo on the old node. That also closes a name which only the old nodes had closed, whose files would have come back unguarded.

**Test.** `TestReturnedRevisionsAreAnEmbargoOnlyIfTheyWereOne`. The case passes.

**Cost.** None.
