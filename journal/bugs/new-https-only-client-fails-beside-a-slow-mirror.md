# A new `--https-only` client fails beside a mirror that is behind

State: fixed, and in no release

**Found by** a model that tested the fixes of 0.7.0.

**How it showed.** With an origin that has no HTTPS, every update of a fresh container exited 100, and a new redirector gave 503, though the HTTPS mirror was whole.

**Cause.** [A client with no state](limit-each-client-has-its-own-floor.md) took the origin's newer version as its floor, and could name no server for it.

**Fix.** By a model. If it may name no origin node, it takes its mirrors' version.

**Test.** `TestANewClientKeepsToItsMirrorsIfItMayNotUseTheOrigin`, seen to fail without the fix. The tester's script passes.

**Cost.** Such a client can take an older version, as in 0.6.0, even from a mirror that says it is behind.
