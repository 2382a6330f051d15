# dnf 4 takes an index that a replaced key has signed

State: fixed

**Found by** a model that tried the upgrade steps for `setup`. No release has it, as none checked the index.

**How it showed.** After `setup` with another `--signing-key`, dnf 4 still took a new index that only the former key had signed.

**Cause.** dnf imports the key into the cache, and never drops it.

**Fix.** By a model. The cache's name depends on the keys too.

**Test.** `TestDnfsFormerKey`, seen to fail without the fix.

**Cost.** After a change of key the index is fetched again, and `dnf -C` fails until then.
