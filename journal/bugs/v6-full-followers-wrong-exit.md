# With both followers full, a publish exits 1 or 8

State: fixed, and in no release

**Found by** a model's test of the exit codes, and reproduced on three nodes with a tmpfs each.

**How it showed** A small publish within 250 ms of the disks' filling exited 8. Those after it exited 1, with `no space left for this publisher`. The contract wants 6.

**Cause** The first was proposed before the leader knew, so the leader gave way, and a full node was elected. That node refused the second copy while the first was in doubt. It then reported its own disk to everyone.

**Fix** A full leader says `unavailable` if no majority has room, as one with room does. A publisher whose later copy is refused settles the request, for up to 2 s, and so knows the outcome.

**Test** `TestWithBothFollowersFullAPublishIsUnavailable`, seen to fail without the fix.
