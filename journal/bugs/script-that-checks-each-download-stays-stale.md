# A script that checks each download stays stale

State: fixed

**Found by** a model that compared all short scripts on three builds, before the release. 0.8.0 passes.

**How it showed.** It fetched an image, `SHA256SUMS`, a tarball and the sums again. Twelve runs in a row got the old image.

**Cause.** A round in which a file came twice was taken for two commands, and the visit kept too few turns to see it repeat.

**Fix.** By a model. For a client with no entry point, any run of requests that stood apart, began with the visit's first and had no pause is a round. Such a visit also keeps twice as many turns.

**Test.** `TestEachRunOfAScriptHasTheNewestVersion`, seen to fail without the fix, and the case.

**Cost.** A larger visit for a script that polls.
