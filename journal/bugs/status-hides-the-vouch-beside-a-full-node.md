# status hides the vouch beside a full node

State: fixed

**Found by** a model that tested 0.6.0.

**How it showed.** Publishing stopped, and `status` said only "catching up".

**Cause.** A voter that can't fetch objects counted as able to store the entry that proves another.

**Fix.** It counts as one whose disk fails does.

**Test.** `TestStatusNamesTheVouchBesideAStuckFollower`

**Cost.** None.
