# A restarted redirector gave 503 for deleted packages, for minutes

State: fixed

**Found by** a model that aged an origin at its users' sizes.

**How it showed.** With 576 versions and a mirror 80 ms away, for 127 s, while `/status` had no problem.

**Cause.** It kept nothing on disk, and compared each version with the next, one after another.

**Fix.** It saves [the history](../redirector-history.md) in its state folder, and compares 32 versions at once. `/status` says when that has been incomplete for over 5 s. In the case the package now comes at once.

**Test.** `TestTheHistoryOutlastsARestart`, seen to fail without the fix.

**Cost.** A new file in the state folder, written at about 100 kB/s at most.
