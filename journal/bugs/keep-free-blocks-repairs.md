# `keep_free` blocks repairs

State: fixed

**Found by** a model that tested mirrors' quotas, on 0.8.0.

**How it showed.** A mirror that had lost a pack gave 503 for everything, on a disk with twenty times the room that it needed.

**Cause.** The store knew a repair only by the object's entry in the index, which a lost pack's objects lack.

**Fix.** Repairs say what they are, with `Store.Mend`, and pass `keep_free`. The disk limit still binds them, since the next version gives way there.

**Test.** `TestKeepFreeStopsNoRepair` in `internal/mirror`.
