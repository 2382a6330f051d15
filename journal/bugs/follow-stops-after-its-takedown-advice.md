# `follow` stopped after the guide's advice on a takedown

State: fixed

**Found by** a model that tested the guides as a release engineer.

**How it showed.** With the package excluded, every run exited 1.

**Cause.** The master's index still named it, so `check-indexes` called it missing.

**Fix.** The advice was wrong. Runs go on with no change at all; if the file must leave the copy, it also gets a `--skip`.

**Test.** `TestTheRsyncPagesAdviceLetsRunsGoOn`. It follows both ways.

**Cost.** None.
