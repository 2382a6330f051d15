# A push that meets trouble costs the origin more copies

**Fixed** for relays that turn bad, a starved fleet, and one with no strong relay. It came with [the coded push](../coded-push.md), so it was worse than 0.7.0. It cost bytes, never a right answer.
It is bounded: only a change's first 16 MiB are pushed, and a mirror whose pushes stall twice running takes none for a minute, and then for longer.

| The origin's copies, in the simulator | Limit | Without shreds | The push at first | Now |
|---|---|---|---|---|
| Seven relays in ten turn bad, the worst of 12 runs | 6.5 | 6.1 | 11.2 | **6.1** |
| Their slowest mirror | 7 s | 5.1 s | 4.0 s | 3.7 s |
| Every relay's uplink falls to a hundredth | 8 | 5.6 | 10.5 | **4.3** |
| The same with other seeds | | 3.8 to 5.5 | 10.4 to 13.8 | 4.0 to 7.8, over 16 |

## Where the bytes went

Objects are counted as they were queued, so those of cancelled requests count too.

| Copies | Bad relays, the worst run | Starved fleet |
|---|---|---|
| The holders' shares of shreds | 3.8, of which 2.7 to bad holders | 3.8 |
| More shreds, to make up for fellows | 3.1, of which 2.8 to bad holders | 0 |
| Objects afterwards, as shares | 2.5, of which 2.3 to bad holders | 7.5 |
| Other objects | 2.0, of which 1.9 to bad holders | 0.6 |

The first row is sent within 0.3 s, before anyone can know that it won't be passed on. A share is a scattering of shreds, and holds no whole object, so the sync that follows a stalled push can use none of it.

In the starved fleet the holders ask for their own shares about two and a half times over in the first 3 s. They aren't standing in for each other. The likely cause is that their requests wait behind shreds in their uplinks,
seem late, and are made again.

## The fix for bad relays

A holder counts the shreds that have left for each follower. If none has had an eighth of its share, it asks the origin for no more shreds, and after a stall it asks only its peers for 5 s.
The origin's further bytes so go to holders that pass them on. Nothing changes on the wire, and no mirror has to believe another. It doesn't bind a relay that runs other code, but nor does the ration, which believes a mirror that says it is alone.

With 24 seeds for each fault, the worst were 6.12 copies and 6.6 s. It hasn't been run on real machines.

`slipway-lab simulate` with 24, 60 and 200 mirrors and four seeds gave the same times and copies as before for `routine`, `small`, `first`, `frozen`, `leader` and `busy`. Of the 24 runs of `trickling` and `withholding`, five changed:

| p99, s | Before | After |
|---|---|---|
| Trickling, 60 mirrors, seed 1 | 1.43 | **4.16** |
| Withholding, 60 mirrors, seed 1 | 2.35 | 1.46 |
| Withholding, 200 mirrors, seeds 1, 2, 3 | 1.57, 1.26, 1.40 | 1.90, 1.38, 1.50 |

In the first, four mirrors that weren't holders were late for one version, and no holder's push had stalled. Twelve more seeds with 60 mirrors differed by at most 0.01 s for either fault.
The fix had only changed which plan was drawn. Those four had three tricklers and a relay of 100 Mbit/s for feeders. They gave the push up after 0.6 s, and then spent 2 to 4 s asking the same four.
A mirror whose push has stalled now asks its standby relays at once, which made that very run 1.79 s. Resting the lagging feeders instead gave 3.19 s, and both together 1.72.

A sound holder whose followers and fellows have all stopped reading takes itself for bad, and may have the version up to 5 s later.

## What else was tried

Most of these are settings in [one patch](../experiments/coded-push/ration-trials.patch). A figure in brackets is the range over three to five other seeds.

| Trial | Bad relays | Starved fleet |
|---|---|---|
| A holder takes at most twice its share of shreds; only its share | 10.8; 10.9 | 10.5 |
| The origin sends at most two copies of further shreds; one | 11.5; 11.6 | 10.5 |
| [The ration counts the push](../experiments/coded-push/ration-shreds.patch) as one copy at each node | 9.7 | 8.6 (9.0 to 11.4) |
| As 1.27 copies | 9.0 | 10.0 |
| As two | 8.0 | 9.3 (7.8 to 9.9) |
| As three; and with at most one copy of further shreds | 7.8; 7.7 | 20.2: mirrors give up waiting, and can't be refused |
| As two or three, and a holder takes only its share | 9.3 and over a minute; 10.9 and 49 s | 9.3; 20.2 |
| The origin refuses what objects it may for 2 s after a push; and holders take six times their shares | 10.0; 8.8 | 9.9; 11.0 |
| Holders name their lagging fellows, and the origin sends those no more shreds | 11.0 | 10.5 |
| Nor objects, for 5 s | **6.1** | 10.5 |
| And with four times the share; six | 5.8; 5.9 | 10.5; 11.5 |
| And with the push counted as 1.27 copies; two | 5.8; 5.1 | 10.0; 9.3 |
| A stalled push tells the scheduler no rate; reports nothing of its feeders; pauses no stage | | 10.5; 10.6; 10.5 |
| After a stall, no request to the origin is late for 4 s | | 9.8 (10.9 to 13.3) |
| Only those with no reply yet, for 3 s | | 11.6 (11.6 to 13.9) |
| For 4 s, with the push counted as 0.5; 1; 1.27; 2 | | 8.7; 8.4; 8.3 (7.9 to 9.4); 9.3, and a mirror never finished |
| Every holder whose push stalls leaves the origin alone for 5 s | | 11.6 (10.2 to 11.9) |
| And then asks as a leaf does | | 12.5 (9.5 to 9.7) |
| The 5 s, with the push counted as 1; 1.27 | | 7.8 (8.5 to 10.2); 7.6 (7.4 to 8.5) |
| The 5 s, with the push counted as 2 | | **7.4 (7.3 to 7.9)** |

Naming fellows showed what the fix had to do. It lost because it needs a new field, and lets any mirror cut a holder off.

The last row met the limit, but sound holders would have waited 5 s after every stall too.

## The fix for a starved fleet

The shares cost 3.84 copies as shreds, and about 3 more as objects, so no ration could leave any room under 8. The way out was not to send them twice.

| Change | Copies: mean over 8 to 16 seeds; worst | The last mirror, s |
|---|---|---|
| None | 12.5; 13.7 | 205 |
| A holder whose requests have had no reply since the stall counts that time against nobody. This was the guess above. It ends the duplicates, and other holders take the copies. | 12.1; 12.7 | 205 |
| The ration counts the push as 1.8 copies at each node, and leaves stop waiting last | 7.6; 8.4 | 282 |
| The same, but those whose relays are waiting themselves stop last | 7.4; 7.9 | 275 |
| No count. **Holders whose uplinks are all starved finish their push,** and those whose relays are waiting stop last. | 7.8; 9.9 | 117 |
| And **a mirror whose push has stalled says so,** and gets only its share | **4.7; 7.0** | **141** |
| Without shreds, for comparison | 4.5; 6.1 | 182 |

Shreds suit a starved fleet, since a relay can pass on 14 kB where an object is 256. A bundle now stays in memory for as long as it is in use, and a relay that takes no more pushes still sends what it owes.

- **A holder can tell after all,** if it asks whether any follower has had *all* of its share, and not an eighth.
- The first rule for crawling also caught holders in a merely weak fleet, and one change took 17.7 s. It now needs five holders, none of which has sent an eighth of its share, and ends when the pace recovers.
- Finishing the push by itself only moved the cost. Mirrors two levels down had no object for 20 s, and each then insisted on a whole copy.
- With every holder dead no push begins, and the first eight mirrors took two copies from each node before it knew the fleet to be starved. Now they take one: the mean went from 7.6 to 6.7.
- A later change took that test to 10.8 copies, with no push in it. Leaves had waited their second while the relays were still turning up, one node at a time. The wait now counts from the last newcomer, and it is 6.5.
  That test has the least room: over 16 seeds the mean is 6.9, and two take 8.1 and 8.2. Without shreds it is 6.8, and one takes 8.2.

The trials are in [a patch](../experiments/coded-push/starved-trials.patch), with their [harness](../experiments/coded-push/harness_test.go.txt). The crawl has run only in the simulator and over a simulated network.
If a starved fleet's next version is pushed meanwhile and stalls, the holders give up both, and keep the objects that had come in order.

## Which fault tests hold

The simulator's tests all run with shreds, on their first seeds and limits, but for the bytes in three of them. Those allow 4 copies where they allowed 3.5, or 1.2 times the bytes received where they allowed 1.15, and keep the first limits for mirrors that ask.
Three groups' shares with a quarter of parity are 3.84 copies. With an eighth, they were 3.47 and a mirror still received 1.16, and the p99 with frozen relays rose from 1.13 to 1.30 s.

## A fleet with no strong relay

With 48 mirrors of 100 Mbit/s, each holder found its fellows slow and had the origin send what it lacked. Its followers gained little, since its uplink was as full as theirs.

| A holder whose fellows are slow but sending is rescued | That fleet: copies; p50; p99, s | 70 fast mirrors: copies, quiet; frozen | Their frozen p99 |
|---|---|---|---|
| Always | 8.6; 2.04; 3.55 | 4.5; 5.6 | 1.83 |
| If it has passed on all of its share | 7.1; 2.13; 3.52 | 4.2; 4.9 | 1.89 |
| If one of them stands out | 5.0; 2.32; 3.80 | 3.9; 4.9 | 1.94 |
| Never | **3.8;** 2.39; 3.39 | 3.8; 4.4 | 1.75 |

With 21 fast mirrors "never" cost up to 0.3 s at the p99, so a holder with three fellows or fewer is still rescued. Asking takes 4.1 copies in the weak fleet, and 3.07 s at the median.
