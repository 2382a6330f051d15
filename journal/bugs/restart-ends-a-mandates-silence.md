# A rolled-back node gives an old version after a restart

State: fixed (by undoing the change that caused it, before its release)

**Found by** a model that tested [the fix for a power cut beside a full node](power-cut-beside-a-full-node.md#an-attempt-that-was-undone).

**How it showed.** After a power cut, a node on an old snapshot was proven by an election, and rightly gave 503. After a quick restart its `/latest` was below what it had given before, in two runs of three.

**Cause.** Its mark outlasted the restart, but its wait to apply the election's entry did not.

**Fix.** That way of being proven was removed. The tester's script then gave 503, in two runs of two.

**Test.** See below.

**Cost.** That power cut needed a vouch again.

## In 0.9.0

The election [counts again](power-cut-beside-a-full-node.md#the-second-attempt), but leaves no mark. `TestANodeThatCountsByAnElectionLeavesNoMarkAndDoesNotAnswer` checks that.
[These steps](../experiments/cases-0.9/restart-ends-a-mandates-silence) were written again for real nodes, and passed in one run. They were not tried on the first attempt's build.
