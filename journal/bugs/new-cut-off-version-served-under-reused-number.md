# A mirror serves a retired key's versions under numbers that the new key has used

State: fixed

**Found by** a model's independent test in this round. 0.4.0 has it too.

**How it showed** A thief gave a mirror versions 3 and 4. The admin rotated at 2 and published 3 to 5. The mirror followed, was listed again, and gave stock tools the thief's bytes at `/v/3/` and at unpinned URLs.

**Cause** A stored version was judged by its number, which some key may sign, and not by the key that had signed it.

**Fix** A server checks a stored root under its present key list. One whose number has passed to another key is never the latest, and supplies no unpinned URL.
By number it gets 409 once a heartbeat or a valid root shows that the origin has reached that number. `mirror --once` exits 6 while it is the newest held.

**Test** `TestAMirrorServesNoRetiredKeysVersionInPlaceOfTheTrueOne` and `TestOneRunReportsNoRetiredKeysVersionAsTheNewest`, seen to fail without the fix. The tester's script passes, with and without `recover`.

**Cost** Such a mirror has no current version until the origin publishes a higher one, or is recovered, and says so. It never gets the true versions of those numbers.
After `rotate` on a backup, a lost version can be copied from a mirror only until the origin uses its number again. The versions stay on the disk until they expire.
A mirror that has heard no heartbeat since the reuse gives the old bytes by number, which takes up to a minute while it is in touch.

**What failed, and wrong guesses** To refuse by number at once was simpler. But a key list doesn't tell a thief's version from a lost one, and `recover` tells the admin to copy the latter from a mirror.

**For the changelog** After `rotate`, a mirror no longer serves what the retired key signed as current, or in place of the new key's versions.
