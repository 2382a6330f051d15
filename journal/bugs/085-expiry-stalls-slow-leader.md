# 85. Expiry stalls a leader with a slow disk

State: fixed

**Found by** a model's independent test of 0.4.0.

**How it showed** With syncs of 0.8 s, no publish was answered for 30 to 60 s while 100 versions expired.

**Cause** `Apply` expired versions one at a time, with two syncs each.

**Fix** `store.Expire` takes any number of versions for two syncs. A leader that is so slow also gives way now (106).

**Test** `TestVersionsThatExpireTogetherShareTheirSyncs`, seen to fail without the fix. The case expiry-stalls-slow-leader passes, and did with this fix alone.

**Cost** None.

**For the changelog** Publishing no longer waits while many versions expire on a slow disk.
