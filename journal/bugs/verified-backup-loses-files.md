# One bad bit in a backup's index lost sound files

State: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** `verify` passed, but `recover --backup` said that nobody had the version. The flag that it advised dropped 23 to 65 of 300 files that were sound in the packs.

**Cause.** `verify` rebuilt the index in a temporary folder. `recover` didn't, and took each failed look-up for a missing object. Later runs of `backup` carried the damage on.

**Fix.** By a model. Every use of a backup first checks its index, and rebuilds a damaged one from the packs. `backup` keeps the new one. `verify` still passes with a warning, since all can be restored.

**Test.** `TestABadBitInTheBackupsIndexCostsNothing`, seen to fail without the fix.

**Cost.** Each run reads the whole index.
