# A takedown that `recover` finds is not in the record

State: fixed

**Found by** a model's independent test in the last round. 0.4.0 has it too.

**How it showed** After a recovery from an older backup, the order was in force and `log --all` didn't list it.

**Cause** A recovery added acts for the versions that it took, and none for the orders and lifts.

**Fix** It adds those too. An order doesn't say when it was given or for which path, so the act is `recover`'s, has its time, and matches every `--path`.

**Test** `TestTheRecordListsTheTakedownsThatARecoveryFound`, seen to fail without the fix. The tester's script passes.

**Cost** None. No node replays a recovery's command, so mixed releases agree.

**For the changelog** `log --all` lists the takedowns and lifts that `recover` takes from mirrors or the admin's copy.
