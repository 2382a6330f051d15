# A mount fetches every listing again beside a mirror that is behind

State: fixed

**Found by** a model that tested the mount, exports, caches and the reading commands on 0.8.0.

**How it showed.** With one of two mirrors behind, each version cost a mount of a million files 21 MB, against 15 kB.

**Cause.** The mount gave up its diff at the first refusal by any server, and read the new version whole. That was meant for old nodes which only a silent server has.

**Fix.** It gives up only if the diff then stands still for 0.8 s. The case now costs 3 kB.

**Test.** `TestAMirrorThatIsBehindCostsTheMountNoListings`.

**Cost.** 0.8 s more where the old version really is out of reach.

**What failed, and wrong guesses.** I began with 2 s, which broke the 10 s of `TestASilentOriginHoldsUpNoVersionThatAMirrorHas`. The wait was shortened, and the test left alone.
