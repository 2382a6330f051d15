# A frozen source holds up every other source's checkpoint

State: fixed

**Found by** a model that read the change which made downloads of a checkpoint resume. No release had it.

**How it showed.** In a simulation, a mirror with `--source` was fetching a checkpoint from a frozen server. The next version, from a healthy one, took 19 s.

**Cause.** The start of a cut download was kept in one slot, which a fetch held until it ended. So the slot was also a lock over all sources.

**Fix.** Only fetches from one server take turns. Each begins with a copy of what has arrived, and leaves its own unless another has got further. With no turns at all, a version's fetch and the one in the background would bring the same bytes twice over a slow link.

**Test.** `TestAFrozenSourceHoldsUpNoOtherSourcesCheckpoint` in `internal/mirror`.

**Cost.** A mirror with several sources may fetch one checkpoint from more than one of them, as in 0.8.0.

A mirror without `--source` has one fetcher, which still waits for a frozen relay before it asks the origin, as in 0.8.0. Its versions wait at most 2 s for that.
