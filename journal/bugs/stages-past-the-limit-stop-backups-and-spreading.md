# Stages past the limit stop backups and spreading

State: fixed

**Found by** a model that read the origin's core.

**How it showed.** Builders that each began a stage at once got past 256. Nobody could then parse the checkpoint.

**Cause.** The leader checked the limit under each stage's own lock.

**Fix.** The state checks again, and the group is stale if it would pass a limit. An origin that already has more refuses to spread over 256.

**Test.** `TestStagesThatBeginTogetherStayWithinTheLimit`, in which 0.8.0 has 262.

**Cost.** None.

An origin that 0.8.0 left with over 256 spreading must drop or land some. Until then its checkpoints stay unreadable.
