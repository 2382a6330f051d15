# An adoption that is killed early loses its guard

State: fixed

**Found by** a model's independent test of the fix for [bug 9](009-adopted-copy-restores-deleted.md).

**How it showed** `checkout --discard .` in an old copy with no record was killed before it had removed a withdrawn file. A plain `checkout` then exited 0, and a publish brought the file back.

**Cause** The record was labelled as knowing the whole tree before the checkout had done anything.

**Fix** Unless the tree is empty, it is labelled partial until the checkout ends.

**Test** `TestAnInterruptedAdoptionStillNamesWhatTheVersionLacks`, seen to fail without the fix. The tester's script passes.

**Cost** A file added during an interrupted adoption is named too.

**For the changelog** Nothing: no release had the guard.
