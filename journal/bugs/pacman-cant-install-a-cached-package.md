# pacman can't install a cached package with no allowed server

State: fixed, and in no release

**Found by** a model that tested the fixes of 0.7.0.

**How it showed.** After `setup` with another `--mirror`, an offline `pacman -S` of a cached package said "no servers configured".

**Cause.** [The fallback](https-only-apt-falls-back-to-plain-http.md) had become an empty list.

**Fix.** By a model. pacman then gets a server that has nothing.

**Test.** `TestPacmanNeedsNoAllowedServerForACachedPackage`, seen to fail without the fix. The tester's script passes.

**Cost.** None.
