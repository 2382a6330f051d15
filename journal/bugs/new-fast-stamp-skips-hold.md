# A stamp from a fast clock makes a session skip its holds

State: fixed

**Found by** a model's independent test of 0.4.0, while the known bugs were being fixed.

**How it showed** A session in use exited 5, long after the leader's clock had been set right.

**Cause** The stamp was taken as proof that the version had been the newest until then, and no hold was sent for half a retention after that. `pin
--renew` made the same sum.

**Fix** Signed times only decide whether the first renewal waits half an hour. `--renew` always asks a server, and goes by the stamp only if none says
410.

**Test** `TestAStampFromAFastClockDelaysNoHold`, `TestAServersWordOnExpiryOutranksAStamp`. Seen to fail without the fix. The tester's script passes.

**Cost** A session that lasts over half an hour renews from then on, and not from the 24th hour.

**For the changelog** A wrong clock could make a long session expire early.
