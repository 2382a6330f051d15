# Which mirrors should a client use?

## The problem
Release 0.3.0 drew mirrors by uplink alone. On the Internet fleet an install's p99 was 4 s in `eu` and 10.8 s in `asia`. One session in ten is a new client, which needs
14 MB of index, so the p99 is a new client's time. Across 150 ms with 0.5% loss no transfer path makes that quick.

## Options
- **Regions in the signed list, or GeoIP at the origin.** The origin would be asked by every client, or a mirror's word believed. 0.3.0 also refuses a list with a new field. Not built.
- **The quickest mirror.** Every client in a city would take the same one. Not built.
- **Time 32 mirrors in every session.** It needs no state, but costs 32 name lookups and handshakes a command, and the first lookup can't be aimed. Kept for new clients only.
- **Remember timings, and shuffle among the near ones.** Chosen; `internal/read/session/serverset` has the steps. "Near" is a class, within 30 ms or half again of the quickest.
  A smooth weight doesn't do: even at the fourth power of latency, the four distant mirrors for each near one would draw about 6% of `asia`'s sessions, and set its p99.

The time measured is from having a connection to the first byte. So HTTPS isn't counted as distance, and an overloaded mirror is.

## What was measured
`slipway-lab fleet --internet --index 32MB --change small --sessions 15000 --seed-unshaped`, with Reno, at raised priority on a 32-core machine under a load of 20 to 45. One run each, of 160 to 560 sessions.
A p99 of so few is nearly the maximum, so the new clients' median says more.

| | Mirrors | p99 in `eu`, `us`, `asia` | New clients' median |
|---|---|---|---|
| Near mirrors, 0.3.0's transfers | 40 | 3.2, 2.9, 3.4 s | |
| Mirrors assigned regardless of region, the scheduler | 60 | 3.2, 4.7, 8.5 s | 0.9, 3.6, 6.2 s |
| **Both** | 60 | **1.1, 1.5, 2.2 s** | **0.8, 1.2, 1.6 s** |
| Both, with the leader killed and a tenth of the relays frozen for half of the time | 40 | 1.1, 1.4, 2.2 s | 0.8, 1.2, 1.7 s |

Neither is enough alone. In two runs the first session in `asia` took over 5 s. It began seconds after the cluster did, probably before its region's mirrors were listed.

### During a routine change
Later runs, with the bolder start and under a load of 120 to 205, were worse. The third row became 3.9, 5.8 and 2.5 s, and with frozen relays 1.6, 1.7 and 2.3 s. In both, every session over
2.5 s began within 7 s of the warm-up, the only 10 MB publish. With such a publish every 6 s the p99 was 6.0, 11.7 and 7.6 s. Even sessions of 12 kB took 2.5 s, which points to the
machine. But mirrors also put readers last while they relay, and a new client's many requests may look like a crowd. This is not settled: it needs machines with cores to spare.

## Round trips
| Step | New client | Returning |
|---|---|---|
| The mirror list | 2 or 3 to the origin, or to the nearest of six mirrors in `repo.toml` | none |
| Connect, and the head | 2, and up to 50 ms | the same |
| The index's entry and chunk list | 1 or more | 1, or none if it is named to `Pin` |
| The index | about 25 | 1 |
| The files' entries, and small files | 1 | 1 |
| Larger files | 1 or more | 1 or more |

The table is counted from the code, except the 25, which is the time left over. `pin --for` used to take two more exchanges, to look up its folder and to ask twelve mirrors
whether they held the version, and waited half a second for a frozen one. The lookup now goes beside the heads, and four mirrors that offered the version are its list.

`get` by a new client, medians of five, with text that compresses to about two fifths:

| | 0.3.0 | The scheduler, starting as a mirror does | With 24 requests a source, and six times the window |
|---|---|---|---|
| 32 MB in `asia`, own choice | 7.5 s | 1.46 | 1.24 |
| 32 MB from one mirror at 90 ms | 2.6 | 2.26 | 1.86 |
| 25 files, 2.4 MB, from one mirror at 90 ms | 0.86 | 0.97 | 0.72 |
| The same on a 10 Mbit/s link in `eu`, own choice | 1.18 | 0.76 | 0.80 |

The third row is the cost of the scheduler's careful start: 0.3.0 asked for everything at once. A simulated link with no slow start shows that as ten round trips against four.
So clients start boldly (`PoolOptions.Eager`).

## Wrong guesses
- **Counting a weak uplink as distance,** by the time of a 128 kB reply. But a listed uplink is only what the mirror has been seen to send, and in a quiet fleet that is 1 MiB/s for all. A near
  mirror with little traffic would have looked as far as a busy one across an ocean. Uplink now only weights the shuffle.
- **Stock apt first took 1.6 s in `asia`,** against nginx's 0.6, though its list was right. The test repository had no `InRelease`, and apt asks every server in a list for a file that is absent,
  the origin included. With one it took 0.8 s.

## What it costs
A session asks six mirrors for their heads, where it asked three, and a new client 32. A mirror that misses one wave by a lost packet counts as far for up to a week, unless the
client runs short of near ones. Stock apt still waits out its own timeout for a mirror that freezes after the pin.
