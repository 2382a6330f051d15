# A recovery drops one of two stages with one name, and doesn't say so

State: fixed

**Found by** a model that read the code, before stages were released.

**How it showed** A stage `s` was backed up, the node went back to an older disk, and another `s` was made. `recover --backup` said only `Stages kept: s@1.`

**Cause** A name holds one stage, and nothing noted the one that lost it.

**Fix** The report names each stage of a believed log or backup that is not kept as that has it (`set_aside_stages` in JSON). Its changes must be staged again.

**Test** `TestARecoveryNamesTheStageThatLosesItsNameToAnother`, seen to fail without the fix.

**Cost** It also names an older backup's stage that has since grown, landed or been dropped. A revision has no identity but its number, so that can't be told from a fork.
