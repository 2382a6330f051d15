# 64. `recover` drops takedown orders

State: partly fixed (an order that no log, server or copy at hand has)

**Found by** a model's independent test of 0.4.0, and in part the project's own manual.

**How it showed** The origin served a backdoored file again after a recovery with a distant mirror, or with `--up-to`.

**Cause** Orders had a fetch of their own, with 3 s in all and no errors. With `--up-to` it was skipped.

**Fix** The survey takes every server's orders, and a failure must be given up by name. Notes are merged, so none takes an order away. `takedown` also keeps a
copy in `admin.key.takedowns`, which `recover` reads, as it does the orders in the state folder. If only a key that may be stolen stands for an order, `recover` refuses until it is kept or dropped.

**What remains** An order that is in no log, on no server that is heard, and in no copy at hand is unknown to `recover`, whose input is then the same as if it
had never been given. `TestKnownATakedownThatNothingRecordsOutlastsARecovery` shows it.

**Test** `TestATakedownOutlastsARecoveryUnlessItIsDropped`, `TestATakedownThatNoServerHasOutlastsARecovery`,
`TestATakedownThatOnlyTheStateFolderHasOutlastsARecovery`. Seen to fail with the fix taken out. The cases
recover-misses-takedown-on-distant-mirror and up-to-forgets-takedown pass.

**Cost** A file beside `admin.key`.

**What failed, and wrong guesses** Keeping every order by default erases sound files on a thief's word (bug 21). A real order and a thief's have the same
signature, so there is no safe default.

**For the changelog** `recover` keeps every takedown that a log, a server, the state folder or `admin.key.takedowns` has, and asks about those that a thief may have signed. After
a recovery with 0.4.0, check that your takedowns are still listed.

## In 0.7.0

`takedown` exited 0 even if its note couldn't be written and no mirror had the order. It now exits 6 then, if mirrors are listed (`TestATakedownSucceedsOnlyWithACopyOutsideTheOrigin`).
A mirror behind NAT now [hands in](late-checkpoint-behind-nat-is-ignored.md) an order that the recovery missed.

No fix is possible for the rest. If every copy is lost, `recover` has the same input as if no order had been given.
Mirrors could keep each order until a root-signed list drops it by name. But after `rotate` an order that only mirrors have looks just like a thief's, and a thief can give each mirror other orders, which the admin could never list.
A rotation would then no longer end a theft.

**A second reading,** by a model that wrote none of this: it holds if every copy is lost. For an order that a mirror still has it holds only because the online key alone signs orders. Left to try: the admin key signs each order and lift, so that a mirror can keep a true one through any rotation, and a thief of the online key can make none.

That was not built. It needs a new format of order, which every mirror and client reads.
