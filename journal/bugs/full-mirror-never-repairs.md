# A full mirror never repairs rot

State: fixed

**Found by** a model that tested mirrors, the store and the HTTP server on 0.6.0.

**How it showed.** On a volume that an unfinished version had filled, a rotten file of the served version stayed unreadable.

**Cause.** A repair may pass the disk limit, but a disk that is really full has no room for it, and nothing made any.

**Fix.** A repair that finds no room frees patches and stages, and wakes the follower, which gives up its unfinished target and repairs before it fetches again. [The order](../full-mirrors.md).

**Test.** `TestATargetThatIsTooLargeGivesWayToARepair` in `internal/mirror`.

**Cost.** The target's bytes are fetched again. The test reaches the same code through a disk limit; a really full volume was tried with the real program.
