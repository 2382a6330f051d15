# 87. The configs or credentials that an admin command leaves don't work

State: fixed

**Found by** a model's independent test of 0.4.0.

**How it showed** `recover` on a removed node's backup locked everyone out. `member add` skipped the admin's copy of a recovered node's config, and wrote
settings that 0.3.0 refuses.

**Cause** `recover` never read `repo.toml`. Configs were matched by cluster name, and got all of `repo.toml`.

**Fix** `recover` refuses a node that `repo.toml` or a log names as removed, and says to use a present member's config. Configs are matched by repository and
node, and get no settings that are only for readers.

**Test** `TestRecoveryVoidsTheOtherNodesAtOnce`, `TestMemberAddMendsTheConfigsToHandOut`. Seen to fail with the fix taken out. The cases
recover-on-voided-node-locks-everyone-out, configs-to-hand-out-are-stale-after-recover and member-add-breaks-old-nodes-config pass.

**Cost** None.

**For the changelog** `member add` and `remove` write configs that work after a recovery, and on 0.3.0. `recover` refuses a removed node's config.
