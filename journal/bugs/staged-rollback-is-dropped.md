# A staged rollback vanishes from its stage

State: fixed

**Found by** a model that tested stages and the other tools of release engineers.

**How it showed.** A staged fix was also published directly. A later revision rolled it back, and the landing exited 0 without that.

**Cause.** A path whose last content equalled its first `Old` counted as undone, though the head had moved in between.

**Fix.** Each revision records what the head had, and a step that has seen it replaces what the stage expects. See [the design](../slow-publish.md).

**Test.** `TestAStagedRollbackOfAFixThatWentPastTheStageLands`, `TestAStageIsASlowPublish`. The first script now needs `--allow-staged` on its direct publish, since the origin keeps embargoes.

**Cost.** A third file for each revision, of a byte or more for each path, and a lookup in the head for each.
