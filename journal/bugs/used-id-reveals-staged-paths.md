# A used id revealed staged paths

State: fixed

**Found by** a model that tested keys, embargoes and takedowns.

**How it showed.** By repeating a used --id, a key held to contrib learns which paths are staged under embargo anywhere: exit 0 if staged, exit 2 if not.

**Cause.** A repeated request's paths were looked up in the stage without regard to the grant.

**Fix.** A path that the key may not read gets the answer of one that isn't staged. That came with the digests of reruns.

**Test.** `TestAUsedIDTellsNothingOfStagedPaths`, added after the fix.

**Cost.** None.
