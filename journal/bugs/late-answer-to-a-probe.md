# One late answer makes a pin fail behind apt-cacher-ng

State: fixed

**Found by** a model that read the tests for races against the clock.

**How it showed.** If apt-cacher-ng took over 2 s to say what it is, every request went to it and was refused, however long the timeout. If the origin took over 3 s once, `mirror --dry-run` failed without saying that nothing is published.

**Cause.** Each probe ran once, with a fixed limit, and its silence was kept as an answer.

**Fix.** Requests still wait only 2 s for the proxy, but its later answer counts for the retries. Waiting out the timeout was rejected, as some proxies never answer. The dry run asks again before it fails.

**Test.** `TestAPinGoesPastACacheThatIsSlowToSayWhatItIs` and `TestAMirrorsDryRunSaysThatNothingIsPublished`.

**Cost.** With a silent origin, the dry run fails up to 3 s later.
