# An `apt-get update` of another source moves the pin

State: open

**Found by** a model's independent test of the readers. 0.4.0 has it.

**How it showed** After `apt-get update -o Dir::Etc::sourcelist=other.list`, or one into another lists folder, installing a package that had changed
since the last full update got 404. Nothing wrong is installed, and a full update mends it.

**Cause** The `Pre-Invoke` hook runs for every update, and isn't told its options.

**Fix** None. Two were weighed and not built. The method's wrapper could pin when it is asked for an index, but it would have to parse apt's protocol,
and rewrite its URIs to give another lists folder a pin of its own. A `Post-Invoke` hook could put the old list back when the index hasn't changed,
but then a list could go back, which is a stronger promise than this one.

**Test** `TestKnownAnUpdateOfAnotherSourceLeavesAptsPin`, expected to fail.
