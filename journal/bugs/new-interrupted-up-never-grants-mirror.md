# An interrupted `up` leaves a mirror that is never granted

State: fixed

**Found by** a model's independent test in the last round.

**How it showed** Later runs showed two of three mirrors.

**Cause** A key's file was taken as proof of its grant.

**Fix** Each run sends the grant again, which changes nothing if the origin has seen the key.

**Test** `TestUpGrantsAMirrorKeyThatAnInterruptedRunLeft`. Seen to fail with the fix taken out. The tester's script passes.

**Cost** None.

**For the changelog** `slipway up` finishes a grant that an earlier run began.
