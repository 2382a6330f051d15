# `recover` passes over a `--mirror` that it can't use

State: fixed

**Found by** a model's independent test in the last round.

**How it showed** With no scheme, or with the mirror down, it exited 0 without that mirror's versions.

**Cause** As in bug 17.

**Fix** A malformed URL is a usage error, and a named mirror that is silent must be given up by name.

**Test** `TestRecoveryTakesNoFailureOfAMirrorForAnAbsence`. See bug 17. The tester's script passes.

**Cost** None.

**For the changelog** `recover` refuses a `--mirror` that is malformed or doesn't answer.
