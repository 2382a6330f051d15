# Named mirror gets 8s whatever the timeout

State: fixed

**Found by** a model that tested the faults that the journal and manual record.

**How it showed** Cat --mirror URL --timeout 60s gives up with exit 6 after about 8 s of a mirror's silence.

**Cause** internal/read/session asks named servers for their version once, for 8 s.

**Fix** By a model. A silent named server is asked again until the timeout.

**Test** `TestEveryReadFromFrozenServersEndsAtItsTimeout`, which fails on 0.6.0.
