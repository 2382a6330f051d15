# A quoted `SLIPWAY_PATH` made the redirector give 404 for everything

State: fixed

**Found by** a model that tested 0.8.0.

**How it showed.** Every URL gave 404, with no warning.

**Cause.** Docker's `--env-file` keeps quotes, so they became part of the pattern.

**Fix.** A pattern in that variable that begins with a quote is refused at the start. A backslash before it matches a real one.

**Test.** `TestAQuotedPatternInAVariableIsRefused`, seen to fail without the fix.

**Cost.** None.
