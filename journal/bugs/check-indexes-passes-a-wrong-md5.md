# `check-indexes` passed a wrong weaker hash

State: fixed

**Found by** a model that compared `check-indexes` with the real tools.

**How it showed.** Exit 0, and apt failed with Hash Sum mismatch.

**Cause.** Only the strongest hash was compared.

**Fix.** Every hash of an apt index is compared, in one reading. pacman checks only its strongest, so that stays.

**Test.** A row of `TestOddIndexesAreProblems`.

**Cost.** Up to four hashes of each new file. The first check after the upgrade reads every file again.
