# A mirror waits a minute to fetch its tagged versions after an outage

State: fixed

**Found by** the fault runner: `--stages --drill survivors --seed 36002`.

**How it showed** The origin was down for 50 s. 40 s after it was back, a mirror with `--keep-tags` still lacked nine tagged versions. The other had fetched none of its backlog for 30 s, and then all in 2 s.

**Cause** Its pause between tries grew to a minute, and nothing cut that short.

**Fix** The pause is at most 10 s, as for check-ins and stages.

**Test** `TestATagIsFetchedSoonAfterTheOriginIsBack`, seen to fail without the fix.
