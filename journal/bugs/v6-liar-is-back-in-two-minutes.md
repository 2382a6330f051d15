# A relay that has lied is asked again after two minutes

State: fixed

**Found by** a model that reviewed the tests which changed when plans replaced the mesh. The mesh rested a liar for an hour, and its test was deleted with it.

**How it showed** On the scheduler's bench, a liar got its full share of the next change. With publishes over two minutes apart it could slow every one.

**Cause** The hour belonged to the choice of peers, which plans replaced.

**Fix** A relay that lies in a lane comes last in every route for an hour. After the first two minutes it still serves a mirror that has no other relay.

**Test** `TestALiarIsLeftAloneForAnHourUnlessItIsTheOnlyRelay`, seen to fail without the fix.

**Cost** While a liar remains a holder, the other holders fetch its share from the origin, once between them.
