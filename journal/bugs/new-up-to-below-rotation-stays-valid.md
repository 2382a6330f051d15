# `recover --up-to` leaves the versions of an earlier key valid

State: fixed

**Found by** a model's independent test of the operator's tools. 0.4.0 has it.

**How it showed** After `rotate` and then `recover --up-to 1`, a new client read the bad version 2 from a mirror. A second recovery took it back, or made it the head, and its `--id` counted as landed.

**Cause** The recovery's key list narrowed only the last key's range.

**Fix** With `--up-to` it narrows every retired key's, which readers of every release accept. A later recovery looks for what an earlier one cut off in all the ranges.

**Test** `TestUpToGivesUpTheVersionsOfEarlierKeys`, seen to fail without the fix, and `TestARecoveryThatGivesUpAnEarlierKeysVersionsFollowsFromALaterList`. The tester's script passes.

**Cost** A client on 0.4.0 calls such a root corrupt, and not unavailable. If `--up-to` reaches below an earlier recovery, that one's key list can no longer be worked out from a later one.
A recovery from before both then [needs a server](new-up-to-below-recovery-ignores-lists.md), and refuses without.

**For the changelog** `recover --up-to N` also gives up the versions above N that were signed before a `rotate` or an earlier recovery.
