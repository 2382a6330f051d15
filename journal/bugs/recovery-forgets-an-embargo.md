# A recovery forgets the embargo of a stage that it loses

State: fixed, if any node or backup has the stage; no fix is possible otherwise

**Found by** a fault run, in which a file was spread after [the recovery that lost its stage](../warrants.md#what-lost-versions-had-fixed).

**Cause.** An embargo is the stage's list of files. Only nodes and backups have that.

**Fix.** [Old nodes give their revisions back](old-nodes-revisions-never-come-back.md), under embargo, now also from the end of a log and under a name that only they had closed. The manual has them started before any publisher is resumed. Until then no key but the admin's can publish, and no stage spreads.

**Test.** `TestRevisionsThatOnlyOldNodesHadReturnAndStopTheRestOfTheirStage` and `TestReturnedRevisionsAreAnEmbargoOnlyIfTheyWereOne`.

**Why the rest can't be fixed.** Take a stage that was begun after the last backup, on nodes that are all gone, and a second history in which that stage had other files. What survives tells them apart by nothing that depends on the files, because mirrors are promised to learn only how many revisions there are. The same publish must be refused in one and accepted in the other.
`recover` does print that count. `TestKnownAnEmbargoThatNothingRecordsOutlastsARecovery` shows what remains.

| Option, weighed but not built | Why not |
|---|---|
| Hashes of the files in the checkpoint, under a secret key | Mirrors would learn how many files each embargo has, and when each came. A stage may have 2 million, which is 16 MB at 8 bytes each. A recovery from a backup alone would still know nothing. |
| A filter of fixed size, which hides the count | It would be sent whole at each addition, and refuse innocent files once a large stage had filled it. |
