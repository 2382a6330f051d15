# 71. A false takedown outlasts `rotate`, and a false serial blocks real orders

State: fixed

**Found by** a model's independent test of 0.4.0.

**How it showed** With a stolen online key, mirrors erased a good file for good. A note with the highest serial made a mirror ignore real orders, and be
reported as having complied.

**Cause** An origin with no orders signed no note, so nothing replaced the thief's. The store never took a withdrawal back (bug 36). Any serial at or above the
real one counted as compliance.

**Fix** Every key but the first signs a note even with no orders. That is outside the replicated state, so no command's outcome changes. Mirrors report the hash
of the note that they carried out. One with a higher serial or another note is named as `misled`, with the advice to rotate. Until then a thief's note holds, as
a thief's root does.

**Test** `TestRotationUndoesAFalseOrderThoughTheOriginHasNone`, which has a client too, and `TestAMirrorWithAFalseNoteIsNamedUntilARotation`, seen to fail
without the fix. Both cases pass.

**Cost** After a rotation each client empties its disk cache once, and replies carry the takedowns header. A new field in check-ins, and a new state in the
report. A mirror on 0.4.0 sends no hash, so a false note with exactly the real serial isn't noticed there.

**What failed, and wrong guesses** Checking the serial against the count of changes was left out: a thief can pad a note with lifted orders.

**For the changelog** `rotate` now undoes takedowns that a stolen key signed, and `takedown` names mirrors that hold them. A mirror on 0.4.0 that erased such a
file must be upgraded, or start on an empty folder.
