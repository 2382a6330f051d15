# A revocation goes to a removed node

State: fixed

**Found by** a model that tested 0.6.0.

**How it showed.** With an old `repo.toml`, `revoke` exited 0 and the key went on publishing.

**Cause.** Only `publish`, `revert` and `rotate` confirmed the leader.

**Fix.** `Client.guard` in `control/trueorigin.go` now checks every call that changes or uploads anything: most listed nodes must name the leader, and the servers that it misses are asked about a recovery before the call and again after the reply.

**Test.** The case, and `TestARemovedNodeDoesNotPassForTheOriginUnderAnOldRepoToml` for the shared check.

**Cost.** The admin's changes need most listed nodes, less those that are still joining.
