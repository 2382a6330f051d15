The express lane and the cache's own allocator are `internal/serve/{express,expressanswer,cache,pieces}.go` at `0c2bcad`.
The patches apply to that commit, and take out one each. `run.sh` times any builds. [The results](../../whole-sessions.md).
