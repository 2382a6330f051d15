# A second apt source freezes the first

State: fixed

**Found by** a model that tried 0.5.0 as a mirror's operator would.

**How it showed** After the recipe was followed twice, `apt-get update` exited 0 and the first source never got a new version.

**Cause** apt has one setting for the `mirror+file` method, and each edited copy of our wrapper moved one list.

**Fix** `slipway setup apt`. Each URI names its source, and one method serves them all; see [the decision](../stock-recipes.md#apt). The script is deleted.

**Test** `TestEachSourceOfEachRepositoryIsUpdated` and `TestSourcesOfOneRepositoryGetOneVersion`, for apt, both dnfs and pacman. The second was seen to fail without its rule; the first can't run on the old code, which has no `setup`.
`TestAMachineSetUpByHandGoesOnWorking` runs the scripts of 0.5.0.

**Machines that keep the recipe** kept the bug in 0.6.0. A model made `pin` refuse to write a list that apt's one method would ignore, and advise `setup`. `TestPinRefusesAListThatTheOldAptRecipeWouldIgnore` fails on 0.6.0.

**Cost** On such a machine every `apt-get update` fails until it is set up again. apt then fetches that source's indexes once more. A copy of the script whose `next=` line has another form isn't recognised.
