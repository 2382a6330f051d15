# Machines at one address are mixed

State: fixed for apt and pacman; a limit for dnf 4 and zypper

**Found by** the project's own manual.

**How it showed.** Machines that share an address and a User-Agent share a visit, and whichever is in mid-update when it moves gets two versions.

**Cause.** Nothing in a request tells them apart.

**Fix.** By a model. A connection of apt's or pacman's belongs to one command, so it keeps its version unless a proxy is between. Clients that ask in parallel are moved all at once. [In the model](../visits.md#the-designs), that leaves dnf 4 and zypper, which open a connection for each repository.

**Test.** `TestAConnectionOfAptsKeepsItsVersionWhenAnotherMachineMovesTheVisit`, seen to fail without the fix, and the model's shared lives.

**Cost.** An address whose slow commands always overlap can be stale for 8 minutes, where it was 2, and its dnf 4 and zypper are mixed about as often as before. A connection that is lost in mid-command keeps nothing: the lab's two pacmans at one address were mixed twice in 370 installs, both while a redirector was frozen.
