# An embargo and an open stage both take a file

State: fixed

**Found by** a model that checked recorded histories against the promises.

**How it showed.** Two commands sent one file to an embargo and to a farm. Neither was refused or warned, and the farm published it.

**Cause.** Each read the other stages' committed revisions, and different stages are judged side by side.

**Fix.** At the leader an addition claims its files' hashes before it checks the other stages, and waits for an earlier claim to the same file if either stage is an embargo. A new leader has applied all earlier additions, so the log needs no word of it.

**Test.** `TestAnEmbargoAndAnOpenStageDoNotBothTakeAFileInSilence`, which fails on 0.8.0.

**Cost.** An addition reads its changes once more, and twice while there is an embargo.

Making an entry stale whenever a stage that it read has moved was weighed. An embargo could then never get in beside a busy farm.
