# A leader on 0.6.0 spreads a file that was taken out

State: fixed

**Found by** a model that tested the operator's tools, in changes made since 0.6.0.

**How it showed.** During an upgrade, a new leader spread a stage and withheld a removed file. An old leader then added to the stage, and the file was public.

**Cause.** Release 0.6.0 drops the folder that says what is spread.

**Fix.** Such a stage can't be spread before cluster version 5. The tester's script now stops at that refusal.

**Test.** `TestAStageThatWithholdsFilesSpreadsOnlyAfterTheUpgrade`, of the rule alone.

**Cost.** `stage spread` exits 6 for it until every node is upgraded.
