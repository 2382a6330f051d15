# A full mirror never fetches a lost pack again

State: fixed

**Found by** a model that tested mirrors, the store and the HTTP server on 0.6.0.

**How it showed.** At its disk limit with part of a version that was too large, a mirror lost one pack, and gave 503 for good.

**Cause.** The unfinished target took the pack's room, and never gave way.

**Fix.** A repair that finds no room frees patches and stages, and wakes the follower, which gives up its unfinished target and repairs before it fetches again. [The order](../full-mirrors.md).

**Test.** `TestATargetThatIsTooLargeGivesWayToARepair` in `internal/mirror`.

**Cost.** The target's bytes are fetched again.
