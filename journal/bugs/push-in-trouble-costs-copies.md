# A push that meets trouble costs the origin more copies

**Open** for a starved fleet, and fixed for relays that turn bad. It came with [the coded push](../coded-push.md), so it is worse than 0.7.0. It costs bytes, never a right answer.
It is bounded: only a change's first 16 MiB are pushed, and a mirror whose pushes stall twice running takes none for a minute, and then for longer.

| The origin's copies, in the simulator | Limit | Without shreds | The push at first | Now |
|---|---|---|---|---|
| Seven relays in ten turn bad, the worst of 12 runs | 6.5 | 6.1 | 11.2 | **6.1** |
| Their slowest mirror | 7 s | 5.1 s | 4.0 s | 3.7 s |
| Every relay's uplink falls to a hundredth | 8 | 5.6 | 10.5 | 10.5 |
| The same with five other seeds | | 4.6 to 5.4 | | 10.4 to 13.8 |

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

In the first, four mirrors that weren't holders were late for one version, and no holder's push had stalled. The cause wasn't found. Twelve more seeds with 60 mirrors differed by at most 0.01 s for either fault.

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

The last row meets the limit, and is the place to start. It was left out because it isn't selective. A starved holder can't tell that it is one: 8 to 28 of its 34 shreds seem to have left for some follower.
So sound holders would wait 5 s after every stall too, and after every push the ration would delay holders that take no shreds. Neither cost was measured.

Having the origin stop pushing after a troubled version wasn't run. Both tests measure the first such version, which it can't help.

`TestKnownShredsSpareTheOriginInAStarvedFleet` keeps the limit that is met without shreds, and fails if the push gets worse.
