# A Release that lists its own signature is refused

State: fixed

**Found by** a model that tried the scripts that small repositories publish.

**How it showed.** A script hashed every file in the suite, and so the last run's `Release.gpg`. apt read it, and both checks refused it.

**Cause.** The parser passed over `Release` and `InRelease` there, but not `Release.gpg`.

**Fix.** It passes over that too.

**Test.** `TestWhatClientsPassOverIsPassedOver`.
