# 16. `recover` keeps a damaged file, and fences the survivor that has it whole

State: fixed

**Found by** a model's independent test of 0.4.0.

**How it showed** One bad byte on the chosen survivor. `recover` exited 0, the file gave 503 for good, and no new member could catch up.

**Cause** It took a sealed tree for a whole one.

**Fix** It hashes the store, walks every tree that it keeps without trusting a seal, and fetches what is damaged or missing (`origin/salvage.go`). What nobody
has must be given up by name.

**Test** `TestRecoveryReadsWhatItKeepsAndMendsItFromASurvivor`, `TestRecoveryGivesUpDamageOnlyWhenTold`. Seen to fail with the fix taken out. The case
recover-keeps-damaged-file passes once the lost nodes are given up.

**Cost** `recover` reads the whole store, as `verify` does, on each run that gets that far. That was not timed on a large store.

**What failed, and wrong guesses** Refusing outright would make one rotten file with no other copy block every recovery. Hence `--without damaged-files`.

**For the changelog** `recover` now hashes what it keeps, and mends it from other servers. After a recovery with 0.4.0, run `verify` on a stopped node, and
publish again any file that it names.
