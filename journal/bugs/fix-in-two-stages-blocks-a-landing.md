# A fix that is in two stages blocks a landing from its tree

State: fixed

**Found by** a model that tested this round's fixes.

**How it showed.** A tree staged one fix for two releases. `publish tree --from-stage` of either exited 3, and told its user to land the other first.

**Cause.** Both guards on embargoes excused a file only if the stage that hid it was the one being landed.

**Fix.** They excuse whatever the landing itself brings, byte for byte. The origin judges that as it does a landing with no tree, so the stage that had the file first may land.

**Test.** `fix_in_two_stages.txt`.

**Cost.** A landing from a tree reads its stage once for each other stage that the tree waits for.
