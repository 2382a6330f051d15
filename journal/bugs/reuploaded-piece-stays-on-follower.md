# A follower keeps a taken-down file's pieces for as long as publishing goes on

State: fixed

**Found by** a model, with `slipway-lab faults --upgrade-from` 0.5.0, seed 910022.

**How it showed** A publish of taken-down bytes was refused, and a follower still had one of its chunks on disk 35 s later. With no faults and a small publish every 2 s, it was there after 80 s, against 28 s with none. Leases lasted 10 s.
The follower gave 451 for the file.

**Cause** A follower may get an upload's chunks without their list, so only the search for orphans finds them. That waited for every loose object in a pack to be idle, and each publish adds some to the open pack.

**Fix** While an order is in force, an origin node searches its open packs for the objects that are idle, as a full store does.

**Test** `TestAPieceUploadedAfterTheOrderIsErasedWhilePublishingGoesOn`, seen to fail without the fix.

**Cost** While an order is in force, an open pack with loose objects is read about every 15 s. That was not measured.

**What remains** An orphan lasts 15 to 30 s, or as long as its lease. The fault runner allows 30 s from its last audit, which leaves little to spare.
