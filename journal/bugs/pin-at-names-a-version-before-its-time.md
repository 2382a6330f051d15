# pin --at names a version before its time

State: fixed

**Found by** a model that tested 0.6.0.

**How it showed.** Throughout an outage it named the version that was committed at its end.

**Cause.** An entry is dated when it is proposed.

**Fix.** A leader that commits one 2 s late corrects the date in a further entry. A new leader can't know that the last had not committed it, so it records a span, and `pin --at` refuses inside that. The case wants the earlier version, and so now ends with no verdict.

**Test.** `TestAVersionIsNotDatedBeforeTheOutageThatHeldItUp`

**Cost.** Exit 6 for such a time.
