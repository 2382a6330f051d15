# A mirror drops its only live source for a list of dead ones

State: fixed

**Found by** a model's test of 0.5.0.

**How it showed** In a site that reached only one unlisted mirror, a new mirror learnt the signed list from it and then fetched nothing.

**Cause** Any signed list replaced the mirrors in `repo.toml`.

**Fix** A mirror that is cut off asks one of those each second, and makes it a source if it has more. As ordinary candidates they would have queued behind
hundreds of dead ones, or been used while the fleet was healthy.

**Test** `TestAMirrorThatReachesNobodyInTheListUsesTheOneInItsRepoFile`, seen to fail without the fix.

**Cost** A request a second while cut off, perhaps to a mirror that has set `no_relay`.
