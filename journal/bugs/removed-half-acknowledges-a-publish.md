# A removed node that is half of a repo.toml acknowledges

State: fixed

**Found by** a model that tested 0.6.0.

**How it showed.** Its publish was lost, though the true origin answered too.

**Cause.** Half of the nodes were enough, and any node could claim to be recovered.

**Fix.** A strict majority is needed. That alone would have broken a second `member add` before the first node is started. So fewer will do once all have had their time and none dissents, if the leader shows a recovery's root-signed key list, or says that the others are joining. What remains is a snapshot taken while the sole voter was in just that state, with the true origin out of reach.

**Test.** `TestARemovedNodeThatIsHalfOfARepoTomlAcknowledgesNothing`, `TestASoleVoterGoesOnWhileNewMembersHaveYetToStart`

**Cost.** After a move from one node to another, publishers need the new `repo.toml`. After a recovery, silent hosts in an old one cost 2 s.
