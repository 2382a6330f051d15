# A mirror states a full disk in two wordings

State: fixed

**Found by** a model's run of `slipway-lab slow limits`, which failed one run in three.

**How it showed.** From the first refused write until the sync had ended, `/status` had a general sentence in place of the documented one.

**Cause.** The mirror learnt of the refusal only from the sync's outcome.

**Fix.** The store keeps its latest refusal, and a mirror that is syncing states it at once.

**Test.** `TestAMirrorStatesAFullDiskBeforeItsSyncHasEnded` in `internal/mirror`, which failed before the fix.

**Cost.** None. A `/status` that is being put together at the very moment of the refusal can still have the general sentence, so the scenario keeps its second.
