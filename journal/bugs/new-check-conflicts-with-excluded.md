# `--check` conflicts with an excluded folder

State: fixed

**Found by** a model that tested this round's fixes independently.

**How it showed** Beside a busy publisher in an excluded folder, about half of the checked publishes exited 3.

**Cause** The fix of bug 37 expected the node of the whole prefix.

**Fix** The request lists the excluded paths that have changed, and the origin lets those differ. If another one changes, the publish starts again. A folder that
holds only excluded paths is no difference.

**Test** `TestACheckedPublishLandsBesideABusyExcludedFolder`. Seen to fail without the fix. The tester's script passes.

**Cost** The check may run again, up to ten times.

**For the changelog** Nothing: no release had it.
