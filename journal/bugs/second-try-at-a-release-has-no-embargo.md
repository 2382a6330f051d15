# A release's second try had no guard against other stages

State: open

**Found by** a model that tested [the guard between stages](other-stages-landing-ends-an-embargo.md).

**How it showed.** `f43` landed, was reverted, and was staged again with a private fix. A builder sent that file to the farm's queue, which landed it.

**Cause.** A name that has landed counts as a queue, even if the landing was reverted.

**Fix.** None in the code. The guide now asks for a new stage name.

**Test.** `TestKnownAnEmbargoHoldsUnderANameThatHasLandedBefore`.

**Cost.** None.
