# A new folder isn't found while the mirrors are behind

State: fixed

**Found by** a model that read how a pin chooses the mirrors' version.

**How it showed.** A machine had two apt sources of one repository, and one's folder was new. `apt-get update` exited 100 for up to ten minutes. So did `pacman -Sy` with `$repo` in its path.

**Cause.** The first source chose the mirrors' older version for its own folder, and the others had to follow it.

**Fix.** One function, `Reader.PinOnMirrors`, now chooses for a whole command. It takes the mirrors' version only if that has what every source needs, and is below none of their pins. The hooks name each source's suite, `repomd.xml` or database, with the tool's variables filled in.

**Test.** `TestTheMirrorsVersionIsTakenOnlyIfItSuitsEverySource`, with real apt, dnf 4, dnf 5 and pacman, and `TestTheMirrorsVersionIsTakenOnlyIfItMeetsAllNeeds`.

**Cost.** One more lookup for each update. A source whose folder is in no version sends its machine to the origin while the mirrors are behind.

**What failed, and wrong guesses.** I first meant to need every folder that `dists/$suite` or `$releasever` matches in the newest version, which needs no knowledge of the sources. But on release day that sends every container to the origin, which is what taking the mirrors' version was for. Only `pin --for`, which can't fill variables in, does it.
