# 94. A reply past 16 MiB breaks `rotate` for good

State: fixed

**Found by** a model's independent test of 0.4.0.

**How it showed** The 549th rotation, and every later one, failed.

**Cause** Each key list repeats the earlier keys, and all the lists came in one reply.

**Fix** They come in pages of about 4 MiB. A single list is limited to 256 KiB by every released reader, which is about 2,400 keys by calculation. `rotate`
stops 8 KiB short of that with a clear error, so that `recover` still works.

**Test** `TestALongChainOfKeysComesInRepliesThatFit`. Seen to fail with the fix taken out. The case rotate-fails-for-good-after-548 passes.

**Cost** The `keys` call gains two optional fields.

**For the changelog** `rotate` works past 548 rotations, once the leader and the admin's program are both upgraded.
