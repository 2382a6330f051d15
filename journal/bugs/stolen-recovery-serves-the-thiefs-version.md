# `recover --stolen` from a backup serves a thief's early version

State: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** Versions 1 and 2 had expired. A mirror had a thief's version 1, and the recovered origin fetched and served it.

**Cause.** With `--stolen`, the history in a backup's checkpoint was ignored like any mirror's, so nothing contradicted the root.

**Fix.** A backup's history counts, since the admin had it from the nodes themselves. The two contents are seen, and `recover` asks which is true.

**Test.** `TestAThiefsEarlyVersionNeitherEndsTagsNorIsAdopted`.

**Cost.** One more question. A forged root that is older than the checkpoint's list of versions still contradicts nothing.
