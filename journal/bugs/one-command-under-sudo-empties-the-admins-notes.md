# One command under sudo empties the admin's notes

State: fixed

**Found by** a model that read how the admin's notes are kept.

**How it showed.** Notes that root now owned were replaced by empty ones, and a recovery undid a takedown.

**Cause.** Any error in reading them counted as damage, and damaged notes were replaced.

**Fix.** Notes that can't be read are left alone, with a warning. `takedown` then waits for a mirror.

**Test.** `TestNotesThatCannotBeReadAreLeftAlone`

**Cost.** Nothing more is noted until they are mended or moved away.
