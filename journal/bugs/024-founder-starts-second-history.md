# 24. A founder on an empty or old disk starts a second history

State: fixed

**Found by** the project's own journal, and reproduced by a model on 0.4.0.

**How it showed** A cluster had grown from one node. Its founder started on an empty or old disk while the others were paused, and acknowledged a number again.

**Cause** One silent newcomer was not waited for, even by a sole voter, and an empty node with its first config may found a cluster at any start.

**Fix** A sole voter waits for every node that its list or log names. It asks its mirrors, and doesn't lead from a copy of its folder (25). An empty disk has nothing that could show a copy. A publisher whose `repo.toml` lists several nodes refuses one that has
never had a peer. When the founder does meet the others, it stops (23). What remains is, to every party, the same as the cluster's first day: see [the design entry](../old-evidence.md).
The admin's commands make the same check of `repo.toml`. At first they didn't, so such a founder could take a revocation that was then lost.

**Test** `TestASoleVoterOnABackupWaitsForASilentNewcomer` and `TestAPublisherThatKnowsOfPeersRefusesALoneFounder` fail on 0.4.0. The cases founder-ignores-silent-newcomer and
founder-starts-second-history pass. `TestAMemberThatNeverStartedBlocksNobody` no longer runs on one node, where `TestAVouchEndsASoleVotersWaitForAMemberThatNeverStarted` takes its place.
`TestAFounderThatHearsNobodyDoesNotLeadFromACopiedBackup` fails without the check for copies.

**Cost** A one-node origin that reboots between `member add` and the new node's first start needs a vouch. A `repo.toml` can't list two addresses for an origin that has only ever had one node. The reply to `begin` has a new field, `alone`.

**For the changelog** The first node of a cluster that has grown no longer takes publishes alone from an old or empty disk, if its config or the publisher's `repo.toml` names the others. A one-node origin's `repo.toml` must list one address.

## In 0.6.0

"The same as the first day to every party" left out the admin, who is there on the first day and not later.

**Fix** An empty node stands for election only on the admin's word, which `init`'s token gives once. [The design entry](../old-disks.md) has the options.

**Test** `TestEmptyDisksFoundNothingAndLockNobodyOut` and `TestAFounderThatHearsNobodyDoesNotFoundAgain`, seen to fail without the fix. `TestAnEmptyFolderIsFoundedOnceAndOnlyOnTheAdminsWord` runs the real program.

**Cost** A new origin has no leader, and fails `/healthz`, until the admin's first command.
