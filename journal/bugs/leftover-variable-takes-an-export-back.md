# A leftover `SLIPWAY_VERSION` takes an export back

State: fixed

**Found by** a model that tested the clients and connectors.

**How it showed.** In a shell that had pinned an older version, `slipway export` put that one in service, with exit 0.

**Cause.** The variable counted as `--version`.

**Fix.** By a model. It may still name the version, but one below the export's own exits 2.

**Test.** `TestOnlyTheFlagTakesAnExportBack`, on the real program, seen to fail without the fix.

**Cost.** A script that goes back on purpose must give the flag.
