# A slow mirror passes its memory for xz indexes

State: fixed

**Found by** a model that ran a mirror on indexes of its users' size, on 0.8.0.

**How it showed.** Ten Debian-sized lists in xz took a mirror on eight cores to 256 MiB.

**Cause.** It rebuilt one on each core, within a budget that ignored `memory`.

**Fix.** [The budget comes from `memory`](xz-patch-passes-a-mirrors-memory.md), and the choice between patch and whole file counts only the files that fit at once.

**Test.** `TestTheMemoryForSlowPatchesFitsTheirPresets` in `internal/format/delta`.

**Cost.** By default the lists are rebuilt in turn, at about 3 s each.
