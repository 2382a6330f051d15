# The index of a staged rebuild can't be staged

State: fixed

**Found by** a model that tested the latest fixes.

**How it showed.** A rebuild was staged. Its right index, staged with the head as its base, exited 3.

**Cause.** The stage's own rebuild counted as a loss since the base.

**Fix.** [The list's hash is compared](index-staged-before-its-rebuilt-package-is-refused.md).

**Test.** `named_rebuilt_package.txt`. The tester's script passes.

**Cost.** None.
