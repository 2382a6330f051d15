# A dnf 5 that once declined a key is mixed

State: fixed

**Found by** a model that read [the fix for signed repositories](dnf5-with-signed-repositories-stays-stale.md), which had brought it back. 0.8.0 has it too.

**How it showed.** With one plain and three signed repositories, a command declined the key. The next accepted it after 5 s, and exited 0 with the plain one old and the others new.

**Cause.** Each signature had been read twice, so the fetch after the prompt passed for a poll.

**Fix.** A model first asked for more rounds, and then undid the rule.

**Test.** `TestDnf5ThatGetsItsKeyAtALaterTryKeepsItsVersion`, and the case.

**Cost.** A signed dnf 5 stays stale again.

**A wrong guess.** I had seen this shape, and wrote it down as a cost, since the rule for ordered rounds has it too. But dnf's order varies, so that rule seldom met it.
