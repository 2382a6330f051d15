# 14. After one restart, `member vouch` accepts a damaged log

State: fixed

**Found by** a model's independent test of 0.4.0. A model's reading found the same for an empty disk that had stored an entry.

**How it showed** A node refused a vouch for its damaged log, was restarted, and accepted one. An acknowledged version was lost.

**Cause** The doubt lived in memory, while the first write replaced the log with its readable part.

**Fix** The doubt is in every record of the log, so the write that drops the damage also records it. Only an entry that names the boot ends it. The log's former
end is kept there too, so a node that has found its disk to be old still knows after a reboot. `recover` gives such a log no vote.

**Test** `TestAVouchIsRefusedUntilADamagedLogHasCaughtUp` and `TestAVouchIsRefusedForAnEmptyDiskThatHasBegunToFill` fail on 0.4.0. The case vouch-accepted-after-restart-on-damaged-log passes.

**Cost** Three fields in the log's records, which 0.4.0 ignores. A reboot no longer lets a majority on known old disks lead: that takes `recover`. Damage that 0.4.0 has already written over is not known.

**For the changelog** A node whose log was damaged, empty or old now refuses `member vouch` until it has caught up, however often it restarts. Don't vouch for a node on which 0.4.0 left a `log.damaged`, unless it has been a follower since.
