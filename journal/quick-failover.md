# Losing a leader in the middle of an upload

A far leader that was lost during an upload cost 4 to 13 s, against a promise of 5. `farm leader-lost` had missed it, because it kills before the publish begins.
So the lab first got rows that strike while a publish is under way. [The earlier rounds](failover.md) were about the election and the catch-up.

## Results

    slipway-lab farm --congestion reno --loss-percent 0.3 --count 4 kill-leader freeze-leader restart-two

Old and new builds ran alternately, three times each, on 32 cores with eleven farms side by side. Each figure is from 21 strikes or publishes of 10 MB.
The strikes are spread over a publish's usual time, so a few came just after its end. Every acknowledgement was checked, and no command had to be run again.

| Seconds to the acknowledgement: median; worst | Before | After | Target for the worst |
|---|---|---|---|
| Side by side, leader killed | 0.27; 0.47 | 0.24; 0.43 | 0.7 |
| Side by side, leader frozen | 2.27; 2.51 | 0.73; 0.90 | 1.2 |
| Three regions, leader killed | 4.98; 10.55 | 2.70; 3.27 | 2, **missed** |
| Three regions, leader frozen | 5.05; 10.14 | 3.16; 4.53 | 2.5, **missed** |
| Two of the three restart | 2.79; 6.47 | 2.85; 4.64 | 4, **missed** |
| No fault (the three runs' medians; the worst) | 0.87 to 0.96; 1.02 | 0.74 to 0.91; 1.10 | 0.55, **missed** |
| No fault, 20 kB | 0.29 to 0.34; 0.49 | 0.29 to 0.31; 0.35 | 0.25, **missed** |
| The near node is dead | 2.07 to 2.13; 2.23 | 1.97 to 2.28; 3.32 | 1.0, **missed** |

The farm has no mirrors, so a new leader's survey costs nothing here. With a silent mirror it adds up to 0.5 s. A frozen node is restarted between strikes, so the timer is at its shortest for each.
Nothing was aimed at the last three rows. The one publish of 3.32 s was not traced.

### Each step

Each build adds one change to the one above. These are rougher: the worst of four strikes, in one run on four cores of a busy machine. The first and last rows are those above.

| Seconds | Far, killed | Far, frozen | Side by side, frozen |
|---|---|---|---|
| Before | 10.55 | 10.14 | 2.51 |
| Lanes follow the leader | 3.06 | 4.98 | 2.35 |
| The publisher leaves at once | 3.54 | 4.94 | 1.99 |
| The short timer | 3.34 | 3.99 | 0.91 |
| Early lanes, kept questions, kept requests for votes, and one question before a resend | 3.27 | 4.53 | 0.90 |

So lanes are most of the far gain, and the timer most of the near one. The last row's gains show in traces, but not in these worst cases, which have five times the strikes.

With 100 publishers and all three nodes on two cores, neither build changed leaders, in two runs of 10 s each. The old one made 18.0 and 15.9 publishes a second, and the new one 13.8 and 15.6.
Late publishers now ask the followers sooner, which may cost a starved origin some CPU; two runs can't tell.

## Lanes follow the leader

Lanes were tied to the node that gave the ticket. After a failover the upload went over a few cold connections, where one lost packet costs a second or more.
Now the choice between lanes and a plain call is made inside the retry loop, for each leader that is tried. So it also covers a call in flight, and an upload that began beside a near leader with no lanes at all.

- The lanes open while the new leader is being confirmed. A handshake discloses nothing that the search has not; content still waits for the confirmation.
- The new leader is not asked for lanes. The last one's limit on tickets still bounds them, and an upload that is past its first 16 MiB gets none.
- Lanes that were given up stay closed while their node answers, or a slow uplink would pay for them again and again.
- A request that is sent again asks once what the new leader lacks. One call for each batch needed as many new connections: 0.34 s against 0.09 in the traces.

## A publisher leaves a replaced leader

After 0.5 s with no keep-alive it asks the other nodes who leads. When most name another, every call that waits for the old one ends. One node's word is not enough, or a removed node could interrupt every publish.
One call at a time watches, and it stops at the leader's next word. This replaced the single round of questions at 1.5 s.

**The first version cancelled its questions** once it had a majority. That closed the connections that the next step needed, and confirming the leader took 0.35 s where its round trip was 0.08. They now run on.

## The timer

| A simulated origin with 200 pauses of 0.1 to 1.2 s, in 100 s | Elections | A frozen leader is replaced, after even heartbeats |
|---|---|---|
| Fixed at 1.5 s, as before | Not counted; no pause reaches it | After 1.5 s |
| Fixed at 0.5 s | 8 to 15, in the six seeds that were read | Not timed |
| **Following the gaps** | 0, in ten seeds | Within 0.8 s |

The wait for a peer is twice its longest recent gap, from 0.5 to 1.5 s. Gaps are read from the clock, so a node's own pauses count. One of 0.4 s or more lengthens the wait for every peer, since the next leader may share the host or the link.

**What it costs.** If the first sign of trouble after five calm minutes is a leader's pause of 0.5 to 1.5 s, there is one election that the old timer would have spared.
The wait never exceeds 1.5 s, so [longer pauses still cost an election each](bugs/starved-origin-changes-leaders.md). More would not leave a far failover within 5 s.

**A wrong guess** was that the timer could differ between followers for free. The first to miss the leader asked for votes, the other still had a leader and ignored it, and the next try came 0.3 to 0.5 s later.
A follower now keeps such a request, and answers it when it misses the leader too. In the traces the election then ended 0.85 to 0.98 s after the freeze, not 1.19 to 1.45.

A silent follower is missed by the same timer, so replication goes round it sooner.

## Starvation that passed for an MTU black hole

On a starved host, leaders gave way 13 times in three minutes: heartbeats got through, and three echoes of 10 kB in a row timed out. A small echo can't tell the two apart, since behind a real hole its handshake is lost too.
But a black hole leaves heartbeats even. While they are uneven it now takes 30 failures in a row, and any success starts the count again. Only a test shows this; the starvation was not repeated.

## What is left

[The next round](far-publish.md) took these up.

A traced publish with the near node dead takes 1.92 s, and a failover is that plus the election.

| Step | Seconds |
|---|---|
| Connect, and get a ticket | 0.25 |
| Hear the farthest node confirm the leader | 0.30 |
| Ask what is missing, on new connections | 0.25 |
| Open lanes, and upload | 0.73 |
| The rest of replication, and the log | 0.39 |

After a failover the new leader's own lanes and connections are cold too, and the last step took 0.6 to 1.9 s.

Not built:

- **Sending to every node at once,** encrypted until the leader is confirmed. It would hide the second and third steps, the second hop and the second upload. The targets that were missed need it.
- Keeping lanes open from the successor to the other followers.
- Sending the acknowledged batches again while those in flight are still on their way: about 0.35 s in two traces.
