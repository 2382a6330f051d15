# A redirector that is cut off gives icons of another version

State: fixed

**Found by** a model that tested 0.8.0, and left no script.

**How it showed.** apt got `icons-64x64.tar.gz` from another version than its `InRelease`.

**Cause.** That name was both an index, to the origin, and a package, to the redirector, which asks its peers about no package.

**Fix.** By a model. In the one table a name has one kind, and an index's goes first.

**Test.** `TestARedirectorThatIsCutOffGivesNoFileThatMayHaveBeenReplaced`, seen to fail without the fix.

**Cost.** The redirector sends those files itself.
