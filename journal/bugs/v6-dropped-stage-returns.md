# A dropped stage returns in a recovery, and spreads what is added to it

State: fixed, but a drop or revision that survives nowhere is still missed

**Found by** a model that read the code, before stages were released.

**How it showed** A spreading stage was backed up and then dropped, while the mirror was down. After `recover --backup` it was spreading again.
Its owner took the name for free, and staged a file under embargo, which was public at once. The next landing would have published the dropped files too.

**Cause** A drop that survives nowhere can't be known, and the recovery took what it had for the truth. In the same way a stage that had lost its last revisions could land as if whole.

**Fix** A recovery suspends every stage, as it does every publisher's key. A suspended stage neither spreads nor lands until `stage resume`, and is under embargo until it is spread again.

| Other options | Why not |
|---|---|
| A line in the report | The admin who recovers is not the one who lands, and an indexer lands by itself. |
| A question before the recovery | The same, and it would hold up the whole origin for a stage. |
| Only when some mirror was silent | A mirror that was down during the drop answers afterwards. |
| A new name for every kept stage | A landing under the old name would silently lack what was acknowledged. |

**Cost** One command for each stage after a disaster. Mirrors may have to fetch a large stage again.

**Test** `TestAStageWhoseDropWasLostNeitherSpreadsNorLands` and `TestWhenSpreadGoesOnAfterARecovery`.

`TestKnownARecoveryFromAMirrorKeepsAStage` and `TestKnownADropThatNothingRecordsOutlastsARecovery` show what remains.
