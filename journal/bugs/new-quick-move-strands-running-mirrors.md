# A quick move of the origin strands running mirrors

State: fixed

**Found by** a model's independent test in this round.

**How it showed** With 5 s between `member add` and `member remove`, healthy mirrors dialled only the removed node, for good.

**Cause** A new list didn't end a long poll, and its fetch was put off and paced.

**Fix** A watch names the list that the mirror holds, and a later one with other origin nodes ends it. That list is fetched at once. The leader signs any list
that is due before it changes the members again.

**Test** `TestRunningMirrorsFollowAQuickMove`, seen to fail without the fix. `TestMirrorsFollowTheOriginToNewMembers` no longer fetches the list by hand. The
find's script passes.

**Cost** Two new parameters and a new field in `/watch`, which 0.4.0 ignores. A mirror on 0.4.0, or one that listens only to such relays, is as slow as before.

**For the changelog** Mirrors hear of new origin nodes at once. While some run 0.4.0, wait a few minutes before removing the last node that they know.
