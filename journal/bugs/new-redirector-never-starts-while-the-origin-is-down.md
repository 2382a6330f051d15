# A new redirector never starts while the origin is down

State: fixed

**Found by** a model that tried each reader in an outage. 0.8.0 has it too.

**How it showed.** With an empty state folder it gave 503 for everything, though `repo.toml` named two healthy mirrors.

**Cause.** Its reader fetched the mirror list from those, but its pool looked for a new list only when a server that it already watched had answered.

**Fix.** By a model. The pool also looks every 2 s.

**Test.** `TestANewRedirectorStartsFromTheMirrorsWhileTheOriginIsDown`, seen to fail without the fix, and the case.

**Cost.** None.
