# `recover --up-to` undoes a lift in silence

State: fixed

**Found by** a model's independent test of this round's fixes.

**How it showed** A takedown was lifted after the backup, and only a mirror knew. After `recover --up-to`, a file that had been published since gave 451.

**Cause** A lift that a stolen key may have signed was dropped, and `recover` asked only about new orders.

**Fix** It asks about such a lift too. `--drop-takedown SHA256` accepts it. `--drop-takedown others` doesn't, since whoever drops a thief's orders doesn't mean to accept the thief's lifts.

**Test** `TestARecoveryAsksAboutALiftThatAThiefMayHaveSigned`, seen to fail with the fix taken out. The tester's script passes.

**Cost** One more question from `recover`.

**For the changelog** `recover` asks before it puts a lifted takedown back into force. After a recovery with 0.4.0, check the orders for any that you had lifted.
