# The redirector refused every resume while the origin was down

State: fixed

**Found by** a model that tested clients and connectors. No release had it.

**How it showed.** Once early versions had expired, the resume of an unchanged file got 503.

**Cause.** [An earlier fix](redirector-stops-search-at-skipped-version.md) made any gap in the search a failure, and only the origin was believed that a version had expired.

**Fix.** The search takes a mirror's 410, which the mirror checks against the signed checkpoint. A skipped version gives 409, and is still a gap.

**Test.** `TestExpiredVersionsStopNoResumeWhileTheOriginIsDown`.

**Cost.** None.

**Since 0.8.0** the redirector keeps no record of changes, and no URL has `?no-resume`. [Only write-once paths are resumed blindly](../immutable.md), and that needs no search of versions, so its tests have gone.
