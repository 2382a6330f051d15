# Without `root.key.lists`, a second `recover` uses the first one's numbers again

State: fixed

**Found by** a model, as a lead. Tests showed it on the real program.

**How it showed** A backup from before a recovery was recovered with a copy of `root.key` alone, and no server that knew of the first recovery answered. It made a second version 1000000001, under a forked chain
of key lists, though `repo.toml`, the state folder or the stopped node's own store held the first recovery's list. `--abandon-list` also dropped a recovery that `repo.toml` showed to have run.

**Cause** `recover` took key lists only from the log, the servers and `root.key.lists`.

**Fix** It also takes the one in `repo.toml`, in the node's config and in the state folder, and the one that stopped the node. Only the last can be abandoned, since the others came from a running origin.
Each of those is a single list, and the chain needs those before it. They follow from the later one, so the root key signs them again, which gives the same bytes. The hashes in the chain confirm that.

With none of these at hand, the input is that of a first recovery. The manual says to keep `root.key.lists` with the key.

**Test** `TestARecoveryWithoutTheRootKeysListsReusesNoNumber`, `TestARecoveryThatRepoTomlNamesCannotBeAbandoned` and `TestARecoveryOnANodeThatWasLeftBehindReusesNoNumber`, all seen to fail without the fix;
`TestEveryEarlierKeyListFollowsFromTheLast`.

**Cost** `recover` refuses a `repo.toml` or state folder whose recovery belongs to a forked chain, if it would use that one's numbers.

**For the changelog** `recover` also learns of earlier recoveries from `repo.toml`, the state folder and the node's disk, so a lost `root.key.lists` no longer has it use their numbers again.
