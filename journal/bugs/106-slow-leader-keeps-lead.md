# 106. A leader with a slow disk keeps the lead

State: fixed

**Found by** a model's test of 0.4.0, with no case.

**How it showed** With syncs of 2 s on the leader, each publish took 11 to 16 s.

**Cause** Only a disk that took 10 s over one write moved the lead.

**Fix** A leader gives way when four probes in a row have each taken 0.75 s, and a majority of the others have had none over a quarter of that. So load that
slows every disk moves nothing.

**Test** `TestALeaderWhoseDiskIsLateGivesWay/slow_writes`, seen to fail without the fix. In the case expiry-stalls-slow-leader the slowest publish went from 10
s to 4.

**Cost** A new call between nodes; a node on 0.4.0 counts as no faster. Publishes stay slow until the four probes are over: 12 s at 2 s a sync.

**For the changelog** A leader whose disk is much slower than the others' now gives up the lead.
