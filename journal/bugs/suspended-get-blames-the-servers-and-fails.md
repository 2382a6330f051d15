# A suspended `get` blames the servers

State: fixed

**Found by** a model that tested the mount, exports, caches and the reading commands on 0.8.0.

**How it showed.** Resumed after Ctrl-Z or a pause longer than `--timeout`, about half of ten downloads exited 6 with "nothing came from" any server.

**Cause.** The read's clock counted time in which the process didn't run, and on waking its timer raced the bytes that were waiting.

**Fix.** A wait looks at the clock twice a second, and no gap counts for more than a second.

**Test.** `TestTimeInWhichTheProcessDidNotRunIsNoSilence`.

**Cost.** Two wake-ups a second for each read that waits.
