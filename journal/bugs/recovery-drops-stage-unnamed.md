# A recovery drops one of two stages with one name, and doesn't say so

State: fixed

**Found by** a model that read the code, before stages were released.

**How it showed** A stage `s` was backed up, the node went back to an older disk, and another `s` was made. `recover --backup` said only `Stages kept: s@1.`

**Cause** A name holds one stage, and nothing noted the one that lost it.

**Fix** At first the report only named the stage that was left out. Now [a revision has an identity](v6-old-backup-gives-no-stages.md), and those that only the other history had come back as `s.recovered-1`.

**Test** `TestARecoveryRenamesTheStageThatLosesItsNameToAnother`.
