# A respin is refused for a superseded primary.xml

State: fixed

**Found by** a model that tested the latest fixes.

**How it showed.** A respun rpm release exited 3 at its landing, if the first `HASH-primary.xml` was still staged. That came with [another fix](later-list-hides-a-rebuild-from-another-list.md), and was never released.

**Cause.** dnf's new list has a new name, so the old one looked current.

**Fix.** A staged `primary.xml` isn't checked if a later revision, or the landing, brings another to its folder.

**Test.** `named_superseded_primary.txt`, seen to fail without the fix.

**Cost.** None.
