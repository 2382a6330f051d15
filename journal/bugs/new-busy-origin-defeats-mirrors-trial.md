# Frequent publishes keep a full mirror from trying an older version

State: fixed

**Found by** a model's independent test of the fixes to the store.

**How it showed** With a publish every 5 s, a full mirror on trial of a version that fits freed nothing, and stayed behind. It was seen only with a
short retention.

**Cause** Three, all in `fitsSooner`, which weighs each new version against the target:

- It asked `Store.Has`, which keeps what it finds. So the collector never freed what the trial had to displace.
- Those same objects made the newest version seem to have fewer bytes left, which ended the trial.
- A new version that needed the same room became the target, and that failure didn't count towards a trial. This held under any retention.

**Fix** It asks `Store.Holds`, which keeps nothing. A mirror that holds only the version which it serves moves to the newest only if that needs less room.

**Test** `TestFrequentPublishesHoldUpNoTrial`, seen to fail without the fix, and with `Has` alone put back. On the real programs, with a publish every 5 s, the mirror stayed
behind before the fix and took the step after it.

**Cost** None. A publish still ends the trial of a version that is larger than the newest before compression, and only smaller after it.

**For the changelog** Nothing: it was never released.
