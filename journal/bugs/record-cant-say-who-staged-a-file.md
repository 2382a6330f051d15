# The record can't say who staged a file

State: fixed

**Found by** a model that tested keys and takedowns, and again by one that tested the operator's tools.

**How it showed.** `log --all --path` named only the indexer, so the manual's steps revoked the wrong key.

**Cause.** An addition's act had no paths.

**Fix.** From cluster version 5 its verdict brings them. They are kept apart from a version's paths, which also say that a folder has been filled. Reading them from the stage when the record is archived was weighed: a landing or a drop may have freed it by then.

**Test.** `TestTheRecordNamesTheKeyThatStagedAFile`, `TestALargeAdditionIsRecordedByItsFolders`.

**Cost.** Up to 32 KiB more in the log for an addition. A larger one is recorded by its folders, so it may be named for a file that it didn't bring. The paths of a dropped stage stay in the record, which only the admin and auditors read.
