# A full mirror keeps a target that never fits

State: open

**Found by** a model's independent test of the fix in new-full-mirror-chases-newest.md. 0.4.0 sticks too, and the first fix for bug 78 did not.

**How it showed** A mirror with a limit of 110 MB served 40 MB. Version 2 added an 80 MB archive, which could never fit. Version 3 deleted it, and added 150 MB
of text that takes a few MB in a store. The mirror stayed on version 1, whole and reported as full, though a new mirror with the same limit held 3.

**Cause** `fitsSooner` compares sizes before compression, which are all that a manifest has. The mirror's own holds keep the target from expiring.

**Fix** None yet. A higher limit or more disk gets the mirror moving, as does a version that is smaller before compression.

**Test** `TestKnownAFullMirrorTakesAVersionThatFitsOnceCompressed`, which is expected to fail.

**What failed, and wrong guesses** Nothing was tried. One way is to give up the target once the served version is the only one held, since no expiry can then
make room. It must first know that the collector has finished, and that nothing else fills the disk for a while. Otherwise it drops a target that would fit
for one that never will, which is the earlier bug.

**For the changelog** Nothing: it is a known issue.
