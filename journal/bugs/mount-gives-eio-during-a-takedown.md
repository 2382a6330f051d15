# A mount gives EIO for a file that is being taken down

State: fixed

**Found by** a model that ran `slipway-lab faults --seed 1` on a host that was short of CPU.

**How it showed.** One read that overlapped the takedown got EIO after 0.63 s, and later ones EACCES. It was seen once.

**Cause.** After a failed read the client stopped asking for orders too soon, in two ways:

- It took the first newer note that any server gave, which might lack the order in question. In that run two takedowns began 1.1 s apart, so this is the likely cause. The mount's log wasn't kept, so it is inferred.
- When one server denied having new orders, the others got 1 s, and their claims were then ignored for 10 s. This was the first guess, and is a real fault, but the read was over in less than that second.

A third guess was wrong: that a frozen server uses up the read's timeout before the orders are asked for. Its test passed without the fix.

**Fix.** By a model. If any server has claimed new orders, a read that no server could satisfy asks them all, until one's orders explain it.

**Test.** `TestAFailedReadLooksPastOrdersThatDontExplainIt` and `TestAReadThatATakedownOverlapsSaysSo`, both seen to fail without the fix.

**Cost.** After a false claim, a read that fails anyway can take 8 s longer beside a frozen server, within its timeout.
