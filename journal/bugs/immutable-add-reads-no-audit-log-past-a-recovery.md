# `immutable add` reads no audit log past a recovery

State: fixed

**Found by** a model that tested the operator's tools on 0.8.0, and by reading on the same day.

**How it showed.** After a recovery, `immutable add` accepted a pattern whose file the audit log showed to have been rewritten.

**Cause.** `record.EachPath` stopped at the first act whose paths are unknown, and a recovery writes one.

**Fix.** `record.EachChange` goes on past it.

**Test.** `TestEachChangeIsOfAVersionAndFollowsAnyGap`.

**Cost.** None.
