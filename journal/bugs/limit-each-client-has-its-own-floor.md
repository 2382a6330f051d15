# A new client, or a mount with `--mirror`, can see an older version than its user has

State: fixed, but for a new client that can't reach the origin or is told not to

**Found by** the project's own manual or journal; a model reproduced it on 0.4.0.

**How it showed** A job in a fresh container reads version 1 after another has read 2. A mount shows its mirror's version 1 to a user who has read 2.

**Cause** Each is a client with a floor of its own, and a mirror may be behind.

**Fix** One state folder is one client, and the mount's own floor is gone. 0.3.0 failed every reader while the mirror was behind the floor. Now `latest` names the floor's version,
and the mirror gives by hash all that it has of it. A client with no state could learn of version 2 only by asking the origin every time, which `pin --origin` does.

**Test** `TestLatestIsNeverBelowWhatAnotherProcessHasSeen`, seen to fail without the fix, and `TestServersThatAreBehindGiveWhatTheyHaveOfTheFloor`.
`TestKnownANewClientGetsNoOlderVersionWhileTheOriginIsDown` is expected to fail.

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

**A fourth was added,** after a second reading by a model that wrote none of this. It covers a mirror that hasn't heard of the version, or hides it.
While a client with no floor asks its mirrors, it asks each origin node for its head, and waits up to 1 s for a majority. A mirror with less is then treated as in the third fix.
It needs no quorum round at the origin. If all of 80,000 clients an hour were new, each node would get 22 small requests a second.

The three tests of `internal/read/session/newclient_test.go` were seen to fail without it. On the real programs, with the one mirror cut off from three origin nodes, a new client read version 1 before, and now reads 2.
`TestOriginIsLeftAlone` and `TestStaleHeartbeatGoesElsewhereThenWarns` now expect exactly that one request more.

It costs a new client 1 s where the origin is silent, as behind a firewall, and otherwise the wait for the second nearest of three nodes.

**What is left.** With the origin out of reach, the client gets the very bytes that an honest mirror gives during an outage. To refuse the one is to refuse the other, and one live mirror is promised to be enough.
`--mirror` is promised to ask no other server, and `--https-only` [can't use a plain origin](new-https-only-client-fails-beside-a-slow-mirror.md). A job that must see every acknowledged publish has `pin --origin`.
