# `check-indexes` took release notes for an index

State: fixed

**Found by** a model that tested the fixes. No release had it.

**How it showed.** Notes named `Release`, with a line `SHA256: ...`, gave exit 7.

**Cause.** [An earlier fix](check-indexes-passes-a-broken-index.md) went by a field's name alone.

**Fix.** Outside `dists`, an index must name a file: by `Filename:`, or by a line of hash, size and name.

**Test.** A row of `TestRealLayoutsPass`.

**Cost.** None.
