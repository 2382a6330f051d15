# An index that is staged before its rebuilt package is refused

State: fixed

**Found by** a model that tested the latest fixes.

**How it showed.** A whole stage exited 3 at its landing, also after the advice was followed. That came with [another fix](staged-index-lands-after-its-package-is-taken-out.md), and was never released.

**Cause.** Any later replacement counted as a loss.

**Fix.** A list may name a replaced package if it also has that package's new SHA-256.

**Test.** `named_rebuilt_package.txt`, seen to fail without the fix.

**Cost.** A list that names a replaced package is read to its end. One with no SHA-256 still needs `--allow-missing`.
