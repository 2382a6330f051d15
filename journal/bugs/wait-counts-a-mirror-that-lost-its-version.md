# `status --wait` counts a mirror that has lost part of its version

State: fixed

**Found by** a model that tested mirrors on 0.6.0.

**How it showed.** The only mirror gave 503 while it fetched a lost pack again. `status` called it current, and `--wait` exited 0.

**Cause.** A check-in gave the newest version that had been committed, whether or not it was on offer.

**Fix.** A check-in also says `withheld`, and why: a lost part, a disk that has gone back, or a retired key. Waits, `watch` and the list's fresh mirrors leave that mirror out.

**Test.** `TestAWaitLeavesOutAMirrorThatHasLostPartOfItsVersion` in `internal/mirror`.

**Cost.** One more field in check-ins and in `/fleet`. A mirror on 0.6.0 still doesn't say.
