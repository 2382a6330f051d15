# An origin that has lost a takedown takes changes, and its next takedown ends the guard

State: fixed

**Found by** a model's independent test of the fix for [new-backup-forgets-takedown](new-backup-forgets-takedown.md). 0.4.0 has no guard at all.

**How it showed** A one-node origin on a backup gave 503 and asked for `recover`, but acknowledged publishes, also of the taken-down bytes. After a takedown of another file it gave the first again.
After a second, its mirror dropped the first order, and `recover` could not bring it back.

**Cause** The node remembered only the mirror's serial, which its own new orders reached. And the guard held back readers, but not the leader's changes.

**Fix** The node keeps the mirror's note in its store, and compares the orders one by one (`origin/lostorders.go`). While it lacks an order or a lift, it proposes no publish, takedown or lift.
That ends only when it has them, or has orders under a later key, after `recover` or `rotate`. No entry goes into the log, so 0.4.0 nodes are not affected.

**Test** `TestAnOriginThatLacksAnOrderTakesNoChange`, `TestAnOriginRemembersThatItLacksAnOrder` and `TestAnOriginThatLacksALiftServesButTakesNoChange`, seen to fail without the fix. The tester's script passes.

**Cost** Taking the same file down again no longer ends the wait, so `TestASoleVoterOnABackupHeedsOrdersThatAMirrorHas` now ends with `recover`.

**What failed, and wrong guesses** Remembering the files, and allowing their takedown, was weighed. But the origin's serial could still be behind the mirror's, after a lost lift, and the mirror would ignore the next order.

**For the changelog** An origin that a mirror shows a takedown or lift that it has lost takes no change until `slipway recover`.
