# A list with a wrong prefix replaces a working one

State: fixed

**Found by** a model that reviewed the design of the index guard.

**How it showed.** The indexer ran one folder too high, so each `Filename` began with `debian/pool/`. The list landed with a warning, and every package gave 404.

**Cause.** The excuse for packages on another server asked only whether the new list's first folder was absent.

**Fix.** That excuse ends if the list that it replaces, in any form, had its pool in the parent. In a flat repository the names must also start where the last list's did: there the wrong prefix led to the right files from a folder above, which no client is set up for.

**Test.** `TestAnIndexThatCouldBeReadStillCanBe`.

**Cost.** An archive that moves its pool to another server, and renames it too, declares that in a `.slipwaypartial`.
