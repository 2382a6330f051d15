# An `apt-get update` of another source moves the pin

State: fixed, but for 0.5.0's recipe

**Found by** a model's independent test of the readers. 0.4.0 has it.

**How it showed** After `apt-get update -o Dir::Etc::sourcelist=other.list`, or one into another lists folder, installing a package that had changed
since the last full update got 404. Nothing wrong is installed, and a full update mends it.

**Cause** The `Pre-Invoke` hook runs for every update, and isn't told its options.

**First fix** In 0.5.0 the hook wrote the new list beside the pin, and a wrapper of the `mirror+file` method put it in place. An update into another lists folder, or of another `mirror+file:` source, still moved it.

**What failed** Having that wrapper pin. If the pin failed it could only exit, and apt 2.6 then hangs.

**Fix** [A method of our own](v5-12-second-apt-source.md), which answers each request, and keeps a pin for each source in the lists folder that apt names.

**Test** `TestAnUpdateOfAnotherSourceLeavesAptsPin`, and `TestAptsPinStaysWithItsLists`, which fails if the pin is kept anywhere else.

**Cost** None. Machines that keep the old recipe keep what remained of the bug, since their own script moves the list and no release replaces it. `TestKnownTheOldAptRecipeKeepsItsPinWithItsLists` is expected to fail.

**For those machines** three ways were weighed, and none was built. `pin` could refuse the old recipe outright, which would stop their unattended updates to prevent a 404.
It could refuse only an update into another folder, but apt doesn't tell a hook its options. And `pin --renew` could search for the version of apt's lists, which is a second copy of `setup`'s method for a recipe that `setup` replaces.

Nor can `pin` choose better. The recipe's source names one list for every lists folder, and two folders with indexes of two versions need two pins. To hold the pin back for the other folder's update would hide new packages from it, in silence.

So no answer of `pin` is right for both folders, and the script that moves the list is the machine's own. A later model read this again and found no other way in. The cure is `slipway setup apt`.
