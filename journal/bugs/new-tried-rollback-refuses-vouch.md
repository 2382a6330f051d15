# After a tried rollback to 0.4.0, a vouch is refused for good

State: fixed

**Found by** a model's independent test of this round's fixes. The fix to bug 14 caused it.

**How it showed** Beside a dead node, a follower was put back on 0.4.0 and then on this release. The vouch that `status` printed was refused, also after a reboot.

**Cause** 0.4.0 stored an entry and left this release's mark behind. Any disk that differed from its mark was taken to be altered, and that is saved in the log.

**Fix** A disk that has forgotten nothing of the mark's term, vote and log is as after a reboot: unproven, and open to a vouch. The mark stays, void, to show up older disks.

**Test** `TestADiskThatIsAheadOfItsMarkTakesAVouch` fails without the fix. Also `TestALongerLogThatHasForgottenAVoteIsAltered`. The tester's script passes.

**Cost** None. `status` still can't see a peer's doubt, so it may offer a vouch for a disk that is really old. That node then refuses, and says why.

**For the changelog** Nothing: no release had it.
