# Versions that come faster than they spread

## The problem
On 600 real mirrors, 15 versions came 1 to 4 s apart while the leader and a tenth of the relays were killed. For over three minutes afterwards half of the fast mirrors stayed 10 to 20 versions behind,
each crawling through a different superseded target, and the origin sent 26 copies.

Each mirror took the newest version when it fell idle, so neighbours chose different ones. A relay never gets the files that only a skipped version has. Its follower starved, was rationed at the origin,
and kept its target, since the newest version was no nearer. Meanwhile it gave its own followers nothing. A plan settles who will have each object only if all agree on the version.

One machine can show it with no fault at all, but did so in only one of three runs of the old build. Runs are of `slipway-lab fleet --internet --mirrors 48 --interval 1s --warm-up 2 --count 15 --seed 1 --sessions 100 --seed-unshaped`, on seven cores of a busy host.
The lab delivered 17 to 43% of packets late, so only large differences mean anything.

| Change | Runs | Worst lag of the last version | Worst of any |
|---|---|---|---|
| None | one | 41.6 s | 51.6 s |
| A relay says within 100 ms that it lacks a skipped version's objects, and the asker moves to that relay's version | two | 11.0 s, 7.1 s | 25.0 s, 16.9 s |
| And an idle mirror joins its relays' version | one, with the host at its busiest | 9.7 s | 18.8 s |

| Option | Verdict |
|---|---|
| A starved mirror jumps to the newest | Not built. While the burst lasts, each jump goes past the neighbours. A fleet that is slow all over would finish nothing. |
| The origin announces fewer versions | Not built. It delays every fix, and a fault still leaves neighbours on different ones. |
| A relay fetches what it is asked for | Not built. It carries several versions at once just when it is behind. |
| **Move to the relay's version** | Alone, it ends the collapse. But the holders that finish later leap over the first, which then drops up to nine tenths of a version. In one run most mirrors switched to nothing during the burst. |
| **And join before starting** | Only the first to fall idle chooses. It costs a round trip, and only a mirror that is two versions behind after a real transfer pays it. |

Both rules read `/status`, so the protocol is unchanged. A relay's word is bounded: the wait before a move doubles with each, a transfer that has run for a minute keeps its target,
and nobody joins a version that was superseded 15 s ago.

A model's independent test found two holes in that:

- The doubled wait ran from the job's start, and the mirror then moved whatever it had fetched. With one relay that always skips, a change that a 1 Mbit/s link carries in 34 s took 5.0 times that (two simulated runs).
  The wait now counts from the last object, which gives 2.0 to 2.3 (five runs). With no moves at all it is 1.8, since that relay's refusals leave the link idle in spells.
- A mirror took the root of a version that it had not heard of from the relay, without the takedowns that an announcement brings first. It now moves only up to the newest that it knows.

**Wrong guess:** that any relay's word would do. A spare in another region is often on another version, and one holder that heeded it drew its whole cell along. So a spare counts only while nothing arrives.
The same now holds for a planned relay, after the first half second: a trace with kills showed one restarted holder making its cell drop a version that was nine tenths there.
Two runs with that change and two without were too noisy to compare.

With the leader and a tenth of the relays killed twice in the burst (`--kill-every 6`), the last version's worst lag was 6.2 s in one run.
A later pair of such runs showed no gain: 10.0 s with 41% of packets late, against the old build's 8.1 s with 25%. With 24 mirrors the old build took 8.1 s too.
So the better evidence is the tests in `mirror/skipped_test.go`, and release day on 217 real mirrors, which then finished, though with no such burst.
