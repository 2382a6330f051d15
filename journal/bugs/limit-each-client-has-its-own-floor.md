# A new client, or a mount with `--mirror`, can see an older version than its user has

State: fixed for the mount, and for a new client whose mirror knows that it is behind; the rest is open

**Found by** the project's own manual or journal; a model reproduced it on 0.4.0.

**How it showed** A job in a fresh container reads version 1 after another has read 2. A mount shows its mirror's version 1 to a user who has read 2.

**Cause** Each is a client with a floor of its own, and a mirror may be behind.

**Fix** One state folder is one client, and the mount's own floor is gone. 0.3.0 failed every reader while the mirror was behind the floor. Now `latest` names the floor's version,
and the mirror gives by hash all that it has of it. A client with no state could learn of version 2 only by asking the origin every time, which `pin --origin` does.

**Test** `TestLatestIsNeverBelowWhatAnotherProcessHasSeen`, seen to fail without the fix, and `TestServersThatAreBehindGiveWhatTheyHaveOfTheFloor`.
`TestKnownANewClientGetsTheNewestVersion` is expected to fail.

**Cost** What the mirror still lacks gives `EIO`. Each lookup of `latest` reads the floor.

**Two fixes for a new client were built by a model, and dropped.**

| Fix | Result |
|---|---|
| With no floor, ask the origin for its head for up to 1 s, and take nothing lower | The job read version 2. But while the one mirror was fetching that version, 10 of 10 new clients' lists began with the origin, against 0 of 10 before. So each release would send fresh containers to the uplink that the mirrors are waiting on. It failed `TestOriginIsLeftAlone` and `TestStaleHeartbeatGoesElsewhereThenWarns`. A client with any older floor would still read version 1. |
| With no floor, refuse a stale heartbeat | Three tests failed. A stale offer already makes the client ask the origin, so this acts only while that is out of reach. Ten minutes into an outage, no new client could then read at all. |

**A third was kept.** A server's head says whether it knows of a newer version. A client with no floor then asks further mirrors, and last the origin, for up to 7 s.
If none has more, it takes the older version. The word needs no signature, since a false one only makes the client ask others. `TestANewClientPassesOverAMirrorThatKnowsItIsBehind` fails without it, and the two tests above pass.
Going by the heartbeat's version was tried first, and failed the real case: a heartbeat is up to 30 s old.

It has a part of the first fix's cost: until one of its mirrors has a new version, a new client reads that from the origin. Every client already does so once the older version is ten minutes old.

**What is left** is a mirror that hasn't heard of the version, or hides it.

- With the origin in reach, that lasts at most ten minutes. Only asking the origin at every pin would end it, and the origin is promised to be left alone while mirrors have a fresh heartbeat.
- With the origin out of reach, the client gets the very bytes that an honest mirror gives during an outage. To refuse the one is to refuse the other, and one live mirror is promised to be enough.

A job that must see every acknowledged publish has `pin --origin`.

**A second reading,** by a model that wrote none of this: it holds while the origin is out of reach. With the origin in reach it shows a cost, not an impossibility, since the first fix worked. Left to try: a client with no floor asks the origin only for its number, and then treats a mirror with less as the third fix does.
