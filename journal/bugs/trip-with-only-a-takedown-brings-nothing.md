# A trip with only a takedown brought nothing

State: fixed

**Found by** a model that tested exports, caches, CDNs, the redirector and offline mirrors.

**How it showed.** A scripted trip by the manual's recipe that carries only a takedown ends at once, since /latest already matches, and the site goes on giving the file.

**Cause.** The manual ended a trip on the version alone.

**Fix.** It now gives a loop that also waits for the disk's checkpoint. The case's trip was changed to match.

**Test.** `TestACarriedDiskUpdatesASiteAgainAndAgain` runs that loop, for a trip with no new version too.

**Cost.** Sites must change their scripts.
