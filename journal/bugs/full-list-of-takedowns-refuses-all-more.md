# A full list of takedowns refuses all more

State: partly fixed (the limit is now about 20,000 orders)

**Found by** a model that followed a lead, and gave takedowns until they failed.

**How it showed.** After 981 orders with long reasons, every `takedown` exited 2, for good.

**Cause.** One note of at most 4 MiB has every order, and released readers take no more.

**Fix.** A note that would overfill has the reasons of its oldest orders cut, lifted ones first. The audit log keeps them. The next `takedown` signs the changed orders again.

**Test.** `TestTheListOfTakedownsMakesRoomForMore`

**Cost.** Readers of those files get a 451 with no reason.

**What remains.** About 20,000 orders fill the note with no reasons at all. More needs a format that released readers can't read. `TestKnownTheListOfTakedownsHasNoEnd` shows that.
