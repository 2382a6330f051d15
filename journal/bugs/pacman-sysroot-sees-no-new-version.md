# `pacman --sysroot` refreshes without moving the pin

State: fixed

**Found by** a model that listed the limits in the manual.

**How it showed.** `pacman --sysroot DIR -Syu` stayed on the version of that system's last refresh, or had no server if it had made none.

**Cause.** The wrapper left such a command alone.

**Fix.** By a model. It reads that system's settings and moves its pins. A config of its own goes beside that system's databases, since pacman reads none from outside.

**Test.** `TestPacmanMovesThePinOfASysroot`, seen to fail on 0.6.0. It was run only with pacman 6.0.2.

**Cost.** The floor is that of the user who runs the command, though the pin never goes back.

**Programs that go round the wrapper.** One that calls `/usr/bin/pacman` or libalpm runs none of our code before a refresh, so it stayed on the pinned version. It now reads from [a service on loopback](../verified-indexes.md#libalpm), which `TestPacmanWithoutItsWrapperSeesANewVersion` tests. We had first weighed three ways, and built none:

| Way | Against it |
|---|---|
| `XferCommand` | It is one setting for all repositories, may be the user's already, and belongs to pacman, not to libalpm. |
| A local server that redirects | Every machine would need a service, and containers and chroots run none. |
| Unpinned URLs for such programs | A database and its packages could come from two versions. |

A model later tried two more with the real `/usr/bin/pacman`:

| Way | Result |
|---|---|
| `/latest/` in the list of servers | Servers answer 400, since they give no file without a version. |
| Moving the pin from outside, as a timer would | `-Sy` saw version 2. But once the pin had moved to 3, installing from that database got 404 for a retained package. That trades an old but whole version for a mixed session. |

**Without systemd.** The service took its socket only from systemd. In 0.9.0 `--listen` lets any init run it (`TestPacmansServiceRunsWithoutSystemd`). A container that runs no service still needs a `pacman -Sy`.
