# A redirector that is cut from the origin refuses newly deleted packages

State: fixed

**Found by** a model that read the redirector beside the new [steps](../steps.md).

**How it showed.** Once mirrors had skipped any version, each newly deleted package got 503 for 18 s to over a minute.

**Cause.** At each new version the history asked again for all that it lacked, and each batch waited for the origin. Only then did it note what the new one had deleted.

**Fix.** By a model. While no origin node answers, it first compares the new version with the last that it has. The asking that follows gives way to the next version.

**Test.** `TestARedirectorThatIsCutFromTheOriginFindsANewlyDeletedPackage`, seen to fail without the fix, and the case.

**Cost.** A version may be compared twice, once the gap is filled.
