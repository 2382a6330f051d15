# `verify` passes a backup whose store is older than its log

State: fixed

**Found by** a model's independent test of the operator's tools. It is what the fix for [bug 28](028-verify-passes-unusable-backup.md) left.

**How it showed** An incremental copy broke off between `log/` and `store/`. `verify` said "all whole: 1 versions" of it, and `recover` then couldn't get version 5. An empty store passed too.

**Cause** It checked the store against its own catalog, and only parsed the log.

**Fix** It reads the tree of each version from the log's snapshot and entries. One above the store's newest version must be whole in the store, as it is on a node that crashed
before it listed the version.

**Test** `TestVerifyRefusesASpoiltBackupOfAnOriginNode`, seen to fail without the fix for both kinds of store. The tester's script passes in its three forms. Copies of 60 nodes that
were killed or stopped under load, half of them on 0.4.0, all passed.

**Cost** A data folder lacks the root key, so the log's state can't be replayed. If its very last publish was refused only as it was applied, as when its key was revoked at that moment,
a sound copy can fail until the next publish.

**For the changelog** `verify` fails a copy of an origin node whose store lacks versions that its log has.
