# A sync's `--id` fails once its base has expired

State: fixed

**Found by** a model that tested this round's code independently.

**How it showed** The rerun exited 5, though it had landed.

**Cause** The base was read before the id was looked up.

**Fix** An expired base is an error only if the id hasn't landed.

**Test** `TestASyncsIDOutlivesItsBase`. Seen to fail without the fix. The tester's script passes.

**Cost** None.

**For the changelog** A landed `--sync --id` returns its version after its base has expired.
