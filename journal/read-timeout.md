# When does a read give up?

`--timeout` promises "how long to keep trying with no progress". A model's tests of 0.5.0 broke it both ways: `cat --timeout 3s` took 68 s
on a frozen mirror, and `get --timeout 60s` ended after 2 s behind a proxy that cut replies, while megabytes arrived. Each step had a limit
of its own (20 s a request, 8 s a search, two strikes, two rounds), and none looked at the flag.

## The choice

A read has one clock, `session.silence`, in its context. It runs while a lookup, a fetch or a search waits. Any byte of a 200 from any server
sets it to zero, and so does handing something to the caller. A fetch goes round again while a server is silent or breaks off its replies.

| Option | Result |
|---|---|
| A timeout for each fetch | Not built. Read-ahead, patches and a walk's prefetcher each swallow a failure and leave it for the next step to meet, so the waits would add up. |
| One clock for the whole `Reader` | Not built. A mount's next read would inherit a spent clock. |
| Only the read's own bytes count | Not built. On a slow link one read waits behind another's. |
| Bytes alone keep a read going | A proxy that cuts every reply at 5 kB would do so for ever. So rounds also end when no object has come for the timeout. |
| Exactly the timeout, however short | Not built. Getting past frozen mirrors takes seconds, so `--timeout 2s` would fail beside a healthy origin. The least is 6 s, or 1 s with one named server. |

Each part was switched off in turn, on a simulated clock:

| Without | What happened |
|---|---|
| The clock | A lookup on frozen servers took 74 s of its 7, and 101 s of its 30. With it, each of eight kinds of read ends within 1 s of its timeout. |
| The pause | A read whose output was blocked for 9 s failed after waiting 1 s of its 10 |
| Further rounds | A read whose replies were cut gave up after 0.09 s of its 3 |
| Asking in parts after a cut | Objects larger than the cut never came |
| Clearing a source's strikes when it delivers | A job left a source that answered every other time, in its fourth round |

**A wrong guess.** I took 6 s to be enough for any pin. A new client first waits for the mirror list, for 8 s if the origin is frozen, and had no time
left for the mirror in `repo.toml`. The list now gets half of the time.

The check that an idle session's version still exists, and the fetch of new takedowns, [came onto the clock later](bugs/checks-outlast-a-reads-timeout.md).

## A slow mirror, or a slow link?

Deadlines follow the measured rate, so a mirror that alone has measured it is never late. An earlier page held that only asking the origin for the same bytes could tell.
One request is enough: after 3 s at under 64 kB/s, the scheduler asks an idle source for the 42 kB that the others would reach last. If those come four times as fast,
that rate is taken for the link's, and the usual rules for late requests and for hunger do the rest.

| | 0.5.0 | With trials |
|---|---|---|
| `cat` of 900 kB, with the only listed mirror at 200 kbit/s; real programs on loopback, one run | 38.0 s | 6.8 s |
| 3 MB on a simulated link of 20 kB/s | | At most 5 requests to the origin |

The bound of 64 kB/s is a choice, not a measurement. With a higher one, the clients of a busy fleet would move to the origin.
