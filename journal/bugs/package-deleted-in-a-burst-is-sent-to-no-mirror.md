# A package that was deleted in a burst is sent to no mirror

State: fixed

**Found by** a model that read the redirector beside the new [steps](../steps.md).

**How it showed.** The redirector itself sent about half of 40 replaced packages, for the whole retention, though both mirrors had them.

**Cause.** It found each in the last version that had it, which was in mid-step. All mirrors had skipped that, and no earlier one was tried.

**Fix.** By a model. A mirror that lacks the version is asked which it holds before that. It is named if the manifests show the same file there.

**Test.** `TestAPackageThatWasDeletedInABurstComesFromTheMirrors`, seen to fail without the fix, and the case.

**Cost.** One more request to a mirror for each version that it lacks, at most every 10 s.
