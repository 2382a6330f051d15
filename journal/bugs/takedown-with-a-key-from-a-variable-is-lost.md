# A takedown with a key from a variable is lost

State: fixed

**Found by** a model that gave the operator's commands their files in each way that the manual allows.

**How it showed.** With `SLIPWAY_KEY=env:NAME`, `takedown` wrote `env:NAME.notes` into the current folder, and counted that as safe. Other commands wrote `env:REPO` and the like.

**Cause.** Only reading knew of `env:`.

**Fix.** Such a key has no notes, so the command waits for a mirror. A variable is refused for the root key, and for a file that must be rewritten.

**Test.** `TestAKeyFromAVariableHasNoNotes`

**Cost.** `rotate`, `recover` and `member` need files.
