# Many chunk lists blocked all takedowns

State: fixed

**Found by** a model that tested keys, embargoes and takedowns.

**How it showed.** An add-only key publishes one 13 kB file cut in about 58,000 different ways: that file can not be taken down, or (slightly fewer) its order fills the 4 MiB note so that no file can ever be taken down again, even after a lift.

**Cause.** An order named every chunk list of its file, with no bound.

**Fix.** It names at most 16 lists and 16 versions. A store erases the other lists that its recount finds.

**Test.** `TestAnOrderNamesFewChunkLists`, `TestAChunkListThatNoOrderNamesIsErasedToo`.

**Cost.** A mirror on 0.6.0 frees the unnamed lists only in its ordinary clean-up.
