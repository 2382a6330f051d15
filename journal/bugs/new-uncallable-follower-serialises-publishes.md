# One slow or uncallable follower limits the origin to two publishes a second

State: fixed

**Found by** a model's check of a record of clients' requests under faults. It was never released.

**How it showed** The follower with the lowest ID could not be called, or had a slow link. 16 small publishes that started together landed half a second apart, the last after 7.8 s. 0.4.0 took 1.1 s.

**Cause** Since the fix for [bug 77](077-unfetchable-entry-blocks-log.md), an overtaken publish has a majority fetch its remade tree while the head is locked.
That went down the chain, so the sound follower waited twice for the bad one, 200 ms each time.

**Fix** For a remade tree each follower fetches from the leader, and waits for no batch that is still in the chain.

**Test** `TestAFollowerThatCannotBeCalledDoesNotMakePublishesQueue`, seen to fail without the fix. The tester's script now takes 1.2 s.

**Cost** The leader sends the remade manifests to each follower, and whatever of that upload a slow one still lacks.

**For the changelog** Nothing.
