# A frozen redirector stalls its clients

State: fixed under the package's unit

**Found by** the lab's `one-url`.

**How it showed.** The kernel takes a frozen process's connections, so clients waited until they timed out. pacman failed if both of its names led there.

**Cause.** Nothing ended such a process, and pacman tries no other address of a name after a timeout.

**Fix.** By a model. The unit has `WatchdogSec=6`, which the redirector feeds from its first moment. The guide gives pacman a line for each redirector.

**Test.** `TestTheRedirectorFeedsTheWatchdogOfItsUnit`. It was not run under systemd.

**Cost.** A machine that gives the process no time for 6 s restarts it. A frozen machine, or a process outside the unit, still stalls its clients until a health check takes it out.
