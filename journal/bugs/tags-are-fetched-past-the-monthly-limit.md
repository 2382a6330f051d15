# Tags are fetched past the monthly limit

State: fixed

**Found by** a model that tested mirrors' quotas, on 0.8.0.

**How it showed.** With `keep_tags`, a mirror fetched six times its limit, and counted none of it.

**Cause.** The count was one pool's, and tags have another.

**Fix.** Mirrors and caches count every reply's body at the transport, so checkpoints and lists count too. `fetched_bytes` has the tags, and a reload gives their pool the new limit.

**Test.** `TestTagsCountTowardsTheMonthlyLimit` in `internal/mirror`.

Headers and check-ins are still not counted.
