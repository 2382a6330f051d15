# An upgrade after many revocations ends all warrants

State: fixed

**Found by** a model that compared the two releases' budgets. No release has it: [the budgets](deleted-packages-lock-registrars-out.md) caused it.

**How it showed.** 0.8.0 had revoked 33,000 jobs' keys. After the upgrade no takedown got a warrant, for good, so one that a recovery missed was served again.

**Cause.** 0.8.0 gave such revocations 12 MiB, and orders room up to 24. The new budget for all warrants is 4 MiB, and no record can be deleted. The budgets allowed for a kind that had taken the others' room, but not for that kind's own future.
Grants had the same mistake: a registrar could fill 8 MiB, where the admin now had 3.

**Fix.** A warrant for an order, a pattern or a lasting key may take any room that the budgets have left together. So may the admin's grants, except the last 4 MiB. Their sum stays 18 MiB, so a checkpoint still fits what released mirrors accept.
Not to count what was there at the upgrade would have needed new state, and broken that sum.

**Test.** `TestTheAdminHasRoomInABudgetThatAnEarlierReleaseOverfilled`, seen to fail without the fix.

**Cost.** What they borrow, deleted write-once files can't have, so those are doubted by folder sooner. A checkpoint whose 18 MiB are all taken still gets no more warrants.
