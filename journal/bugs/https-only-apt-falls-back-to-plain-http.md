# An install falls back to servers that setup no longer allows

State: fixed

**Found by** a model that tested the clients and connectors.

**How it showed.** After `setup` was run again with `--https-only`, and before the next update, apt downloaded over plain HTTP with a warning if the HTTPS mirror was down. So did pacman.

**Cause.** If the pin couldn't be renewed, both fell back to the whole old list.

**Fix.** By a model. They fall back to those of its servers that the settings still allow.

**Test.** `TestAnInstallUsesNoServerThatSetupNoLongerAllows`, seen to fail without the fix. The tester's script passes.

**Cost.** None.
