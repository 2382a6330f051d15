# 97. `takedown` sometimes exits 6 beside a publish

State: fixed

**Found by** a model's independent test of 0.4.0.

**How it showed** It said that the server did not hold the newest version.

**Cause** The state has a version a moment before the store does.

**Fix** That is now a reason to try again.

**Test** `TestATakedownThatIsRetriedKeepsToTheVersionThatItBeganWith`, seen to fail without the fix. The case passes.

**Cost** None.

**For the changelog** `takedown` could fail with exit 6 while a publish was landing.
