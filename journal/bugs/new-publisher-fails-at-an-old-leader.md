# A new publisher's request is called malformed by a leader on 0.6.0

State: fixed

**Found by** a model that tested the operator's tools, in changes made since 0.6.0.

**How it showed.** During an upgrade, every publish exited 2 with `unknown field "takes_rebuilt"`.

**Cause.** The publisher sent new fields to any leader.

**Fix.** It leaves them out for such a leader. My first fix refused with exit 6, which failed the outside check of a rolling upgrade: a publisher on a node's machine is upgraded with it.

**Test.** `TestALeaderOn060IsSentNoFieldThatItRefuses`, which covers the fields and not a mixed cluster.

**Cost.** While 0.6.0 leads, its bugs remain.
