# dnf 4 installs from the origin while the mirrors are behind

State: fixed

**Found by** a model that read how a pin chooses the mirrors' version.

**How it showed.** A fresh dnf 4 pinned the origin's version and took every package from the origin, though two mirrors were seconds behind.

**Cause.** Its hook shared `pin`'s options, and left the tool's name empty, which meant a plain `pin`.

**Fix.** The hook calls the same choice as the others. The plugin passes the folders of the repositories that will share the version.

**Test.** `TestTheMirrorsVersionIsTakenOnlyIfItSuitsEverySource`, with real apt, dnf 4, dnf 5 and pacman.

**Cost.** The plugin's revision rises to 4. Machines get it when `setup dnf` is run again.
