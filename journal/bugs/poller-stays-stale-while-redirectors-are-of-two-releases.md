# A poller stays stale while redirectors are of two releases

State: open; it ends after 30 minutes, or with the upgrade

**Found by** a model that upgraded one redirector of three, before the release.

**How it showed.** An apt that polled all three never moved to the new version. With all of either release it moved in a minute.

**Cause.** Each release drops what the other knows of a visit, but for its version and its last request. So neither sees a poll, or how long the visit has been stale.

**Fix.** In part, by a model: how long a visit has been stale now travels in the field that 0.8.0 keeps, so it moves after 30 minutes. Otherwise such a visit is taken to have read anything, so it is stale and not mixed, and two minutes of silence still end it. Keeping both releases' records would mean keeping 0.8.0's rules. Upgrade all three in one sitting.

**Test.** `TestAVisitThatReleaseEightSavedKeepsItsVersion` shows that such a visit keeps its version. `TestKnownAPollerMovesSoonThoughAPeerIsOfReleaseEight` checks the 30 minutes on records that lose their trail, and is expected to fail on the usual minute.

**Cost.** None.
