# A rolling archive goes back between redirectors

State: fixed

**Found by** a model that followed up a lead from reading the redirector.

**How it showed.** curl got the new `tool-x86_64.tar.gz` from one redirector, and then the old from another, which was behind.

**Cause.** The name passed for a package's, for which no peer is asked.

**Fix.** By a model. Only a package manager's package, or a write-once one, skips the peers. Mending the pattern alone would have left `tool-2.x.tar.gz` and `app_current_amd64.deb`.

**Test.** `TestARedirectorThatIsCutOffGivesNoFileThatMayHaveBeenReplaced`, seen to fail without the fix.

**Cost.** curl's and browsers' packages take a round of agreement, and get 503 at a redirector that is cut off, unless they are write-once.
