# apt's update fails with kept lists and a mirror that is behind

State: fixed

**Found by** a model that read how a pin chooses the mirrors' version.

**How it showed.** A container kept apt's lists, whose pin named version 2, but not its floor. The one live mirror had version 1, and the update failed with advice to go back.

**Cause.** Only `pin --write` looked at the version in its list before it chose. The hooks didn't.

**Fix.** One function, `Reader.PinOnMirrors`, now chooses for a whole command. It takes the mirrors' version only if that has what every source needs, and is below none of their pins.

**Test.** `TestTheMirrorsVersionIsTakenOnlyIfItSuitsEverySource`, with real apt, dnf 4, dnf 5 and pacman.

**Cost.** None.
