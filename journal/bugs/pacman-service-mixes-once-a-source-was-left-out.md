# pacman's service mixes once a source was left out

State: fixed

**Found by** a model that tested [the fix before](pacman-service-mixes-round-a-slow-repository.md). No release has it.

**How it showed.** After one refresh with the first source commented out, every later refresh could give the first source an older version than the last.

**Cause.** That fix moved when the sources' counts were level. One refresh of only the last source made them level in the middle of each later refresh.

**Fix.** The service keeps the sources that each refresh still owes, which are those after its first in `pacman.conf`. Requests that overlap are one refresh, in any order.

**Test.** `TestARefreshThatLeavesASourceOutPutsNoLaterOneOutOfStep`.

**Cost.** `pacman.conf` is read for each database. A program whose own config has the sources in another order can be mixed if a version comes between two of them.

**What failed, and wrong guesses.** I had seen that a partial refresh skews the counts, and took the skew for a passing one. It lasted.
