# Each version makes a stage start over

State: fixed

**Found by** a model that tested stages and the other tools of release engineers.

**How it showed.** After any version, adding one file to a stage of 2 million paths took 4.5 s of the origin's CPU.

**Cause.** The preview was made again from all the revisions whenever the head had moved.

**Fix.** The head's changes are grafted onto the last preview, unless the stage names one of their paths. The same script now measures 0.01 s.

**Test.** `TestAPreviewIsCarriedToANewHeadUnlessTheStageNamesWhatChanged`.

**Cost.** About 20 bytes of the leader's memory for each path that a stage holds unchanged. An overlap, a partial landing or a dry run still makes it again.
