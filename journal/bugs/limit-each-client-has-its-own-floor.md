# A new client, or a mount with `--mirror`, can see an older version than its user has

State: open (no fix is known)

**Found by** the project's own manual or journal; a model reproduced it on 0.4.0.

**How it showed** A job in a fresh container reads version 1 after another has read 2. A mount shows its mirror's version 1 to a user who has read 2.

**Cause** Each is a client with a floor of its own, and a mirror may be behind.

**Fix** None. A client with no state has seen nothing, and could learn of version 2 only by asking the origin every time, which `pin --origin` does. A
mount that shared its user's floor would fail all its readers while its mirror was behind, as in 0.3.0.

**Test** `TestKnownANewClientGetsTheNewestVersion`, `TestKnownAMountKeepsToItsUsersFloor`, both expected to fail.
