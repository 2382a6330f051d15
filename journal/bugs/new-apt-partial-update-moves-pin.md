# An `apt-get update` of another source moves the pin

State: partly fixed (an update into another lists folder, or of another `mirror+file:` source only)

**Found by** a model's independent test of the readers. 0.4.0 has it.

**How it showed** After `apt-get update -o Dir::Etc::sourcelist=other.list`, or one into another lists folder, installing a package that had changed
since the last full update got 404. Nothing wrong is installed, and a full update mends it.

**Cause** The `Pre-Invoke` hook runs for every update, and isn't told its options.

**Fix** The hook writes the new list beside the pin. The method's wrapper, which apt starts only for a `mirror+file:` source, puts it in place. A `Post-Invoke` hook removes one that wasn't used.

**Test** `TestAnUpdateOfAnotherSourceLeavesAptsPin`, which was an expected failure. `TestAptFollowsAHookThatWritesTheListItself` keeps 0.4.0's hook working.

**Cost** The new hook needs the wrapper: without it the pin never moves. Only the floor keeps the list from going back, since `--write` no longer sees the old one.

**What failed** Having the wrapper itself pin, when a hook has marked an update. If that pin fails the wrapper must exit, and apt 2.6 then hangs.

**What remains** The wrapper would have to parse apt's protocol to learn which list is asked for, and rewrite its URIs to give another lists folder a pin of its own. That wasn't built.
`TestKnownAnUpdateIntoAnotherListsFolderLeavesAptsPin` shows it.

**For the changelog** With the new apt recipe, an update of other sources leaves the pin alone.
