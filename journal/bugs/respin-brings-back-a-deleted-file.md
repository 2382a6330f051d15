# A respin brings a withdrawn file back

State: fixed

**Found by** a model that tested stages and the other tools of release engineers.

**How it showed.** `--sync --overwrite --stage` staged each unchanged file as new, and the landing restored one that a version had deleted.

**Cause.** The publisher dropped the base of such a request, and a file that was staged as new was put back by design.

**Fix.** A request to a stage keeps its base, and nothing is put back: a deletion of a file that the stage holds is a conflict.

**Test.** `TestARespinBringsNoDeletedFileBack`, `TestAStageIsASlowPublish`. `TestAStagedFileThatTheHeadHadAlreadyIsNotLost` expected the putting back, and now expects the conflict.

**Cost.** A respin needs a base that hasn't expired. An indexer stops if a package that a builder has staged again is withdrawn, until that is taken out.
