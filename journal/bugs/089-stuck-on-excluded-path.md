# 89. An excluded path stops a checkout or a sync

State: fixed

**Found by** a model's independent test of 0.4.0.

**How it showed** A checkout stopped half done at an ignored file, and failed on an ignored socket. A sync exited 6 for good after a takedown in its excluded folder.

**Cause** The checkout scanned ignored paths, and then hid them from its plan. The origin hashed each file that a sync names only to keep.

**Fix** The checkout's scan doesn't open them, and its plan names those in the way. The origin doesn't hash an erased file that is as the base has it.

**Test** `ignored.txt` and `undone.txt`, which were seen to fail without the fix at earlier steps. The cases checkout-half-done-over-ignored,
discard-trips-on-ignored and sync-stuck-on-excluded-takedown pass.

**Cost** None.

**For the changelog** Ignored files no longer stop `checkout` halfway, nor does a takedown in an excluded folder stop `--sync`.
