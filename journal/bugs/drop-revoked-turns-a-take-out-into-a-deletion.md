# A drop of a revoked key turns a take-out into a deletion

State: fixed

**Found by** a model that tested stages and clients' histories.

**How it showed.** A builder's file, which the head had too, was taken out of a stage. After `stage drop --revoked`, the landing deleted the published file with exit 0.

**Cause.** With the builder's revision gone, the take-out was the path's first step, and so read as a deletion.

**Fix.** [The revision records that it withdraws](take-out-run-twice-deletes-the-published-file.md).

**Test.** `staged_take_out_spares_head.txt`. The tester's script passes.

**Cost.** None.
