# A copy's id stands for what its source gained long ago

State: no longer counted as a bug

**Found by** a model that tested the core under load.

**How it showed.** `cp testing stable --id X`, a retention after the first run and after testing had gained a package, exited 0 and copied nothing.

**Cause.** The sources were compared with the oldest retained version, which had the package already.

**Fix.** The last 6 bytes of a named copy's digest now stand for what its sources held. I first meant to look at the destination, but a package that was deleted there looks the same as one that the source has gained, and versions can share a stamp.

**Test.** `TestACopysIDDoesNotStandForWhatItsSourceGainedBeforeAnyRetainedVersion`.

**Cost.** A copy's id from 0.6.0 has no digest, so once its version has expired a rerun exits 10 while the source exists.

**Undone in 0.8.0.** Under load the rule gave exit 10 to true retries, whose source another job had changed meanwhile. An id promises the same version for the same command, so a repeated copy now exits 0 and warns that nothing new was published. The test is now `TestARepeatedCopyGetsItsVersionWhateverItsSourceHasGained`.
