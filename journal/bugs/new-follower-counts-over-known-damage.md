# A follower counts for a version that it knows to be damaged

State: fixed

**Found by** a model's reading of 0.4.0, and confirmed by the test below.

**How it showed** With one node down, a publish was acknowledged while one of its objects had only the leader's copy.

**Cause** A fetch stops at a sealed node, and so passes over damaged objects beneath it. Their repair ran in the background.

**Fix** `FetchEntry` first asks the leader for the objects that the store lists as damaged. Those that the leader lacks are no part of its tree, and hold
nothing up.

**Test** `TestAFollowerCountsForNoVersionThatItKnowsToBeDamaged`, seen to fail without the fix.

**Cost** One more round trip for each entry while a follower has damage.

**What failed, and wrong guesses** The test first passed without the fix: the object that it damaged was a small node, which was repaired at once.

**For the changelog** A follower now repairs the damage that it knows of before it counts for a new version.
