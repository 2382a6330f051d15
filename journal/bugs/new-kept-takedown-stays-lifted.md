# `recover --keep-takedown` keeps an order as lifted

State: fixed

**Found by** a model's independent test of this round's fixes.

**How it showed** An order and its lift both came after the backup, and only a mirror had them. `recover --up-to --keep-takedown` said that the order stood, but its bytes could be published and served again.

**Cause** `MergeOrders` copied a new order whole from a doubtful note, with its lift. The report said "stands" of any order.

**Fix** The lift of a new order is weighed like that of an order in the log: only a trusted note lifts. The question says that the order was lifted, and the report says so of one that stays lifted.
An order that a later one against the same file follows stays as found, since the last one decides.

**Test** `TestAKeptTakedownIsInForceThoughAThiefLiftedIt`, seen to fail without the fix. The tester's script passes.

**Cost** A doubtful order can't be kept as lifted: it is in force, or dropped.

**For the changelog** A takedown that you keep in `recover` is in force, whatever a stolen key may have signed.
