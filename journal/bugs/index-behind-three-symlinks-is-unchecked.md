# An index behind three symlinks is unchecked

State: fixed

**Found by** a model that reproduced a known bug.

**How it showed.** A package was deleted that a list named, which apt reached through three symlinks to folders. It landed.

**Cause.** The catalog listed every path to every index, so it had to stop somewhere: at two symlinks, or 200,000 paths.

**Fix.** Only the folder that holds `dists` matters to a list, and there are few of those. `indexfile.Links` searches backwards from the list, through each real folder once. `check-indexes` uses the same search.

**Test.** `TestAnIndexIsFoundWhereverClientsFindIt` and `TestTheOriginGivesTheSameVerdict`.

Dates and signatures do go by whole paths. Those are listed for a changed file only: up to 1,000, with no symlink twice, and two at most that lead upwards.
