# An apt list that was cut in mid-line landed

State: fixed

**Found by** a model that compared the origin's verdicts with pacman's and apt's, on cut and damaged indexes.

**How it showed.** Cut inside a `Description`, it replaced a sound list, and apt knew 3 of 12 packages.

**Cause.** A last line with no end counted as a cut only inside a hash, since apt reads such lists, and scripts write them.

**Fix.** It also counts if the list that it replaces ended its last line.

**Test.** `TestAListThatIsCutOrMisnamedReplacesNoSoundOne`.

**Cost.** A script that stops writing that last newline needs `--allow-missing` once. A cut at a line's end, after a stanza's name and hash, leaves a valid list, which nothing can tell from a shorter one.
