# A failed reload is missing from `/status`

State: fixed

**Found by** a model that moved a package collection to Slipway from the manual, on 0.8.0.

**How it showed.** A mistake in the config file was only logged at SIGHUP.

**Cause.** Nothing kept the outcome.

**Fix.** The host keeps it as a problem until a reload succeeds, for mirrors, caches and redirectors. The cause stays in the log, since `/status` is public.

**Test.** `TestAFailedReloadIsAProblemUntilOneSucceeds` in `internal/serve/host`.
