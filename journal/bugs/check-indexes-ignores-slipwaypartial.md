# check-indexes ignores .slipwaypartial

State: fixed

**Found by** a model that moved a package collection to Slipway from the manual.

**How it showed.** It called packages missing that the file declared, even with `*`.

**Cause.** It had a second copy of the origin's logic, which began with nil rules, and those stay nil. No test of it had such a file.

**Fix.** Both use `indexguard.Exemptions`.

**Test.** `TestWhatTheToolsReadPasses`, and `TestTheOriginGivesTheSameVerdict`, which compares the two on 400 random trees.
