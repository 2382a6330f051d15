# A follower that is behind drops holds

State: fixed

**Found by** a model's independent test of 0.4.0, in this round.

**How it showed** A session that renewed its hold at a follower with a slow link exited 5 in mid-file.

**Cause** The follower asked its own ledger whether the version was near its expiry, and that ledger stands still while an entry waits.

**Fix** A follower passes on every version that is named, and the leader judges.

**Test** `TestAFollowerThatIsStuckOnAnEntryPassesHoldsOn`, seen to fail without the fix. The tester's script passes.

**Cost** A follower's sync call lists the versions that were read in the last half second.

**For the changelog** A version that was being read through a lagging origin node could expire under its reader.
