# A stale list has the new hash under another name

State: fixed

**Found by** a model that tested the latest fixes.

**How it showed.** A package was replaced by a copy of another, which a stale list also named. The list landed with the old hash.

**Cause.** [A fix](index-staged-before-its-rebuilt-package-is-refused.md) took the new hash from anywhere in the list.

**Fix.** The list must also lack the old hash.

**Test.** `named_hash_of_another.txt`, seen to fail without the fix.

**Cost.** A right list that keeps the old bytes under another name needs a newer base, or `--allow-missing`.
