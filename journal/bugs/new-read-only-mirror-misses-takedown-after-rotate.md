# A mirror on a read-only disk misses every takedown after a rotation

State: fixed

**Found by** a model's independent test in this round. 0.4.0 has it too.

**How it showed** A mirror's disk turned read-only. The admin rotated the key and took a file down, and the mirror went on giving it.

**Cause** A key list that couldn't be saved wasn't used, so the new key's orders couldn't be verified.

**Fix** On a mirror it takes effect in memory, as orders do, and the board's next save tries again.

**Test** `TestAKeyListThatCannotBeSavedTakesEffectAndIsSavedLater`. The tester's script passes.

**Cost** A server that stops before the list is saved must hear it again, as it had to before.

**What failed, and wrong guesses** The first fix let a mirror commit the new key's version with the list still unsaved, so that after a crash no new client could verify it. A model's test found that.
A mirror now saves the lists before each commit: `TestAVersionIsNotCommittedBeforeItsKeyListIsSaved`, seen to fail without it.
That fix also changed origin nodes, which failed `TestARotationThatCommittedSucceedsThoughItCannotBeAnnounced`. They again save a list before they announce it.

**For the changelog** A mirror whose disk had turned read-only went on serving files that were taken down after a `rotate`.
