# A checkout writes into a folder whose case was changed locally

State: fixed

**Found by** a model's independent test of [the fix for changes of case](new-case-rename-deletes-published.md), on exFAT.

**How it showed** With an unpublished rename of `Pkg` to `pkg`, a checkout put somebody's `Pkg/new` into `pkg`, and the next publish deleted
`Pkg/new`. Both exited 0.

**Cause** Only paths with a step of their own were checked for twins. A folder that was deleted locally is made again on the way to a new file, with
no step.

**Fix** The outermost folder that has to be made is checked.

**Test** `TestACheckoutAddsNothingToAFolderWhoseCaseWasChangedLocally`, seen to fail without the fix. The tester's case passes.

**Cost** None.

**For the changelog** None: no release deleted the file.
