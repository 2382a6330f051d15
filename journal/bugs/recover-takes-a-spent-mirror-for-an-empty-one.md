# `recover` takes a spent mirror for an empty one

State: fixed

**Found by** a model that tested mirrors' quotas.

**How it showed.** A mirror past its `monthly_limit` had the newest version. `recover` said that nobody had it, and advised `--up-to`.

**Cause.** The survey asked only for what such a mirror still gives. Its 503s for objects then passed for absence.

**Fix.** Only a refusal shows that a server lacks an object. Any other server is asked about by name, with its error, before anything is given up. That replaces a question that covered only pruning.

**Test.** `TestARecoveryAsksAboutAMirrorThatAnnouncesAVersionAndGivesNoObjects`

**Cost.** A server that dies during the fetch needs its own `--without`.
