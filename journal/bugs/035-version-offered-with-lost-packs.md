# 35. A server offers a version whose packs are lost

State: fixed

**Found by** a model's independent test of 0.4.0.

**How it showed** With a pack gone and its index whole, a server offered the version and failed on its files. With over 16,384 lost objects the repair stopped
early, an origin node was proven, and `--once` exited 0.

**Cause** A lost pack only flagged entries, under seals that stayed. The list of damage is bounded, and objects that nobody has never left it.

**Fix** A missing or cut pack causes a [recount](../recounts.md), which forgets its entries and finds the versions that need them. The list is filled from the
newest version down, and flagged objects beyond it are paged through. `transfer.RepairAll` serves both `--once` and an origin node's proof.

**Test** `TestAVersionIsNotOfferedWhileAPackIsLost` and `TestObjectsThatNobodyHasHoldUpNoOthers`, seen to fail without the fix. The four cases pass. Three tests
expected the bug, and were changed: `TestDamagedPacks` now wants a cut or missing pack to make the version incomplete; `TestAnObjectThatNoPeerHasHoldsUpNoProof`
wants the node proven but not offering the version; `verify.txt` wants `missing` for `damaged`.

**Cost** Such a version gives 503 for all its files, and no garbage is freed until it is whole or expired. A one-node origin that loses a pack serves nothing of
those versions until a fresh copy of the tree is published, or it is recovered from a mirror.

**What failed, and wrong guesses** Repairing an origin node only by lists of objects, with no sizes, took over a minute on a throttled link in an existing test.
Incomplete versions are synced first, as before.

**For the changelog** A server that had lost a pack went on offering its versions, and might never finish repairing them. It now gives 503 for those until they
are whole, and repairs the newest first.
