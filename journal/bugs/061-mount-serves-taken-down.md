# 61. The mount serves a taken-down file

State: fixed

**Found by** a model's independent test of 0.4.0.

**How it showed** rsync got the file in versions published after the order, and any reader got it from the kernel's cache.

**Cause** The mount told the kernel to skip `open`, so cached pages were never checked. Its read-ahead also stored pages with no look at the orders.

**Fix** The mount answers every `open`, and refuses a file under an order. It no longer stores pages. A file that is already open can finish from the
cache, as a response that has begun does.

**Test** `TestATakenDownFileIsRefusedWhateverIsCached`. Seen to fail without the fix. Both cases pass.

**Cost** Two or three more switches to the mount for each file read. See [the design entry](../mount-only-answers.md).

**For the changelog** The mount could serve a file after its takedown. Restart each mount on this release.
