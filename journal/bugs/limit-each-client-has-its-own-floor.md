# A new client, or a mount with `--mirror`, can see an older version than its user has

State: fixed for the mount; a new client has seen nothing, so it breaks no promise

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

A job that must see every acknowledged publish has `pin --origin`.
