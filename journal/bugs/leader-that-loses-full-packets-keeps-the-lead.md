# A leader behind an MTU black hole keeps the lead

State: fixed

**Found by** a model that tested 0.6.0.

**How it showed.** A publish of 1 MB exited 6, with three nodes shown as sound.

**Cause.** Heartbeats are small.

**Fix.** The leader exchanges 10 kB with each voter every 2 s, and gives way if that fails three times with a majority that answers heartbeats. Two tries failed first: telling the fault by a small call, and asking the others whether they would do better. Each needs a new connection, whose handshake is lost too.

**Test.** `TestALeaderThatLosesFullPacketsGivesWay`

**Cost.** It takes about 11 s, and that node may be elected again.
