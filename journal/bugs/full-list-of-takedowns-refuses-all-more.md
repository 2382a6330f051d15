# A full list of takedowns refuses all more

State: partly fixed (the limit is now about 20,000 orders)

**Found by** a model that followed a lead, and gave takedowns until they failed.

**How it showed.** After 981 orders with long reasons, every `takedown` exited 2, for good.

**Cause.** One note of at most 4 MiB has every order, and released readers take no more.

**Fix.** A note that would overfill has the reasons of its oldest orders cut, lifted ones first. The audit log keeps them. The next `takedown` signs the changed orders again.

**Test.** `TestTheListOfTakedownsMakesRoomForMore`

**Cost.** Readers of those files get a 451 with no reason.

**What remains.** About 20,000 orders fill the note with no reasons at all. More needs a format that released readers can't read. `TestKnownTheListOfTakedownsHasNoEnd` shows that.

## A longer note

A later model built an origin with a limit of 16 MiB, and [gave it 1,099 orders](../experiments/recovery/longer-list) with long reasons: a note of 4,696,194 bytes.
A mirror on 0.8.0 that had been down meanwhile logged `the document is too long`. It took none of the orders, gave the first taken-down file with 200, and didn't follow to the next version. That is worse than a refusal, so the change was dropped.

| Option, not built | Why not |
|---|---|
| Drop lifted orders | Released readers refuse a note whose numbers have a gap, and a lifted order still explains its erased entries. |
| A second note, for the orders that don't fit | Released mirrors and clients would give those files in silence. It would have to be in the checkpoint to outlast a recovery, and that has no room left within the 32 MiB that released mirrors accept. |

Any format has some limit, since every server and client holds all the orders. This one is five orders a day for eleven years, and can rise only once no release before the change need be followed.
