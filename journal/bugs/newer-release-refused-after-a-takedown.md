# A newer Release is refused after a takedown

State: fixed

**Found by** a model that tested the fixes of 0.7.0.

**How it showed.** One that was signed after the taken-down one, but before that was published, is refused as older.

**Cause.** The erased file's date went with its bytes, so [its stamp stands in](apt-keeps-a-taken-down-head-release.md).

**Fix.** None. The origin can't tell it from an older one, which apt would ignore in silence. That was worse, so the guard stays. An order could keep the date, which would change the replicated state.

**Cost.** Sign it again, or give `--allow-older-index`. `TestScripts/takedown` replaced such an index with one of a fixed date, and so failed. It now wants an older one refused, and a fresh one taken.

**While stamps are ahead,** one that is signed after the takedown is refused too, if the clock passes the stamp before it arrives. A model found that, as the script `takedown` failed in 2 runs of 24. `TestKnownAnIndexThatWasSignedWhileTheStampWasAheadReplacesAnErasedOne` shows it.

**Fixed in 0.8.0,** where the origin [judges the resulting tree](../resulting-tree.md). That replaces any partial fix above.

**Test.** `TestANewerIndexThatWasSignedEarlyReplacesAnErasedOne`.
