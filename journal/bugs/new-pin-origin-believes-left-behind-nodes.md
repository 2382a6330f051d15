# `pin --origin` believes nodes that `recover` left behind

State: fixed

**Found by** a model's record of clients' requests under faults, checked against the promises.

**How it showed** Ten seconds after the recovered origin had acknowledged a publish, 5 to 9 of 10 readers with the new `repo.toml` got the old head,
from a majority that was cut off from the other servers.

**Cause** The saved mirror list names origin nodes too, and the first node to confirm a head was believed.

**Fix** `repo.toml`'s nodes are asked first. Before any other is asked, they and some mirrors are asked for their versions, and its head must be no
lower. A reader with the old `repo.toml` is [bug 22](022-left-behind-nodes.md).

**Test** `TestPinOriginBelievesNoNodeThatARecoveryLeftBehind`. Seen to fail without the fix. The tester's case passes.

**Cost** Up to 2 s more, when none of `repo.toml`'s nodes answers.

**Wrong guesses** The first fix only learnt the later key list. It passed the tester's case by the new order alone, and failed the unit test: a
retired key's roots stay valid up to the version that was kept.

**Later runs** Two of 39 recorded runs flagged a conflict of a folder's only writer. In each, a `pin --origin` that began before the recovered node was up got the old head
from nodes that were left behind. It lacked no acknowledged publish, but the recovery had given the index a new time, so that base was refused. The next try landed.
