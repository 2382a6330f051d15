# A far site that reboots beside a silent origin never gives `/latest`

State: fixed

**Found by** a model that read the changes to mirrors' witnesses. No release has it: [an earlier fix](stale-source-that-heard-the-retraction-ends-a-restored-sites-doubt.md) caused it.

**How it showed.** A site with three sources 600 ms away, one of them restarted, gave 503 for a whole outage after a plain reboot.

**Cause.** The new question to the witnesses took 3 s of the 5 in which the sources must say what they know.

**Fix.** The two go at once, each with its own time.

**Test.** `TestAFarSiteTakesItsSourcesWordBesideASilentOrigin` in `internal/mirror`.
