# 107. Publishes exit 1 under a minority's faults

State: fixed, if this was its cause: the first sighting's messages were not kept

**Found by** a model's recorded run of 0.4.0, and again by the same checker in seed 7101 (`disks,storms`, a retention of an hour).

**How it showed** In seed 7101 the leader's disk was filled 12 s after a spell in which all the disks had been full. It kept the lead, and 389 publishes exited
1 in 30 s.

**Cause** A node claimed no room for two ticks after it had failed an upload, so that a leader would last long enough to count time. With a retention of 48
minutes or more that is two minutes, in which a full leader found no successor.

**Fix** A new leader counts time after 1 s, and then at doubling intervals up to the usual tick. So a node need claim no room for only 5 s. Versions now also
expire when no leader lasts a minute.

**Test** `TestANodeWhoseDiskWasMendedSoonTakesTheLeadFromAFullOne` and `TestVersionsExpireThoughNoLeaderLastsATick`, seen to fail without the fix.

**Cost** Six more entries in each term.

**For the changelog** For two minutes after one node's disk had been full, a second full disk on the leader stopped publishing.
