# pacman's service refuses to refresh after the wrapper

State: fixed

**Found by** a model that tested [an earlier fix](pacman-service-mixes-round-a-slow-repository.md). No release has it.

**How it showed.** With one source commented out, the service stayed on its version. Once the wrapper had moved the pin past that, a refresh got 503.

**Cause.** The service waited for the missing source, and never looked at the pin.

**Fix.** A source that `pacman.conf` lacks isn't waited for, and a new refresh always moves if the pin is ahead.

**Test.** `TestARefreshThatLeavesASourceOutPutsNoLaterOneOutOfStep`.

**Cost.** None.
