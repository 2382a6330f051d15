# Sending packages to live mirrors

**The problem.** apt, pacman and conda never ask twice, so a redirect to a dead or frozen mirror fails an install. In a trial, polling every 2 s broke 9 installs of 569. Asking the mirror before each redirect broke none, but costs a round trip for every package.
A model designed, built and measured this. [The page of earlier figures](earlier-figures.md#the-redirector) has the commands.

| Option | |
|---|---|
| A held connection alone | Shows a death at once, but not a freeze |
| A stream of heartbeats from each mirror | The cheapest, but every volunteer would have to upgrade first. Not built. |
| **A long poll, and probes while a mirror is in use (kept)** | An idle mirror costs a poll each 5 s. A reader waits only for the first probe, since later ones are sent before the last answer is too old. The fleet gets 2,000 a second at most, which took 7% of two busy cores. |

The probe names the version that the reader will be sent to. So it also shows that the mirror didn't skip that, and extends its hold.
No install failed at a mirror in 5,122, with a mirror struck every 10 s.

## Asking again

A client that asks again is served by the redirector. But machines that share an address ask again too, and so does one that installs twice.

| A repeat counts as a retry | Packages' bytes from mirrors |
|---|---|
| Within 5 s, eight times and then once each 10 s | 79% |
| **The same, unless the client has fetched an index in between (kept)** | 97 to 99.5% |

## Deleted packages

Searching 576 versions for each missing name would make every 404 costly, and pacman asks for signatures that don't exist. So each pair of versions is compared once, and the hashes of the names that went are kept: 8 bytes a file.

## Speed

| | Redirects a second | p99 |
|---|---|---|
| Manifest nodes fetched as readers need them | 4,200 to 7,300 | 80 to 166 ms |
| **The whole manifest fetched in the background (kept)** | 9,000 to 16,700 | 29 to 137 ms |

The first spent a quarter of its CPU on small fetches, most of that in creating a file for each node. The profile of the second is flat: lookups 18%, the collector about 13%, probes 7%, and net/http and the kernel most of the rest.
[Later work](redirector-speed.md) went on from there. 0.7.0's 42,000 was for 200 files and three mirrors, with no probes; that load wasn't run again.

## apt and a mirror that has just died

**The problem.** A probe was trusted for 200 ms. A client that a mirror had just failed reached a second redirector within that time, and was sent back: 10 of 16 runs of the dying-mirror test failed so.
The long poll didn't help, since that test's mirror refuses new requests and leaves old connections open, as one does behind a firewall's new rule or a late FIN.

| Option | |
|---|---|
| The long poll alone | It stays, and costs nothing. It misses such a failure. |
| Each redirector picks a different mirror for one client | No probe, but three redirectors spread a client over three mirrors whatever their weights and places. Not built. |
| Peers share their redirects | A message for each package. Not built. |
| A probe after every request | Exact, but a round trip for each package: 8 s for 100 at 80 ms, by arithmetic |
| **A probe after the request for a client's first package, and for apt's later ones a probe that ended within a round trip (kept)** | A retry at another redirector is a first package there. A hundred packages at 80 ms wait three round trips at most in all, on a simulated clock. |

That a retry is a first package was [a wrong guess](bugs/apt-is-sent-back-to-a-dead-mirror-by-a-peer.md) for apt, so with peers each of its requests now needs a later probe.
Each of the two is granted 1,000 times a second, which is over four times a release day's installs. A larger crowd relies on the long poll and the 200 ms, since its probes would cost more than its redirects.

### What no server can do

apt 2.6 hangs when a redirect joins a host's queue that holds only delayed retries. With plain HTTP servers and three packages:

| The third redirect to the mirror comes | Default settings | `Acquire::Retries::Delay "false"` |
|---|---|---|
| 10 to 500 ms after its death | 97 of 104 hang | 0 of 104 |
| Before it | 0 of 16 | 0 of 16 |

**A wrong guess** was that fresher probes would end that. With them, and 16 tests at once on three cores, 5 of 45 still hung, each after three redirects. A probe can be answered truly, and the mirror die before apt reads the redirect.
Only a queue for each package would avoid it, and apt has one for each host name. So the window is now about a round trip, and can't be closed.

The test therefore has two rows for apt, each with three packages. With default settings, the later requests reach the redirectors just after the death, which is the part of the race that a server decides. With no delay between retries, nothing is ordered.

## Ten thousand installs

`slipway-lab one-url` ran with stock apt, dnf, pacman and micromamba, on four cores of a busy machine. The code changed between runs, as faults were found.

| Entries | Seed | Installs | Failed | Mixed: alone; shared | Went back | From mirrors |
|---|---|---|---|---|---|---|
| Two names, each with all three redirectors | 801 | 3,175 | 4 | 0; 0 | 0 | 97.9% |
| | 802 | 2,891 | 0 | 0; 0 | 0 | 98.1% |
| | 803 | 3,863 | 5 | 0; 1 | 0 | 97.9% |
| | 807 | 1,454 | 1 | 0; 0 | 0 | 97.6% |
| **Those four** | | **11,383** | **10 (0.088%)** | 0; 1 | 0 | |
| One | 806 | 809 | 7 | 0; 0 | 0 | 97.0% |
| Two names that share no redirector | 804 | 2,661 | 5 | 0; 12 | 0 | 98.1% |
| The same, for pacman alone, after [the fix for those mixes](visits-by-rounds.md#wrong-guesses) | 804 | 463 | 0 | 0; 0 | 0 | 98.6% |
| Two-pass rsync and nginx, with two names | 805 | 788 | 91 | 6; 4 | 52 | |

The target is under 0.1%, and ten failures can't tell 0.088% from that. With the 3,975 installs of earlier runs it is 0.104%.

Nine of the ten were pacman's, when both names led it to the frozen redirector. The kernel still accepts its connections, so pacman tries no other address.
A freeze here lasts 22 s and pacman waits for 20, so a longer one would fail about one in nine of pacman's commands.

The tenth was apt's. Its mirror was killed, and came back 5 s later. apt had by then gone to its second entry, at a redirector which sent it to the same mirror, now alive. But apt never tries an address again that has refused it.
So for a minute a server that has been down is apt's last choice.

**A wrong guess** was that every client should have two names that share no redirector. pacman then failed in none of 1,345 installs. But with three redirectors one name has only one, and when that was killed, four of apt's five machines hung, and one update failed. So that advice is for pacman alone.
