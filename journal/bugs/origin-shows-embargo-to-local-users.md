# Local users could read an origin node's stages

State: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** On an origin node started by hand on a folder that mkdir made, any local user can read embargoed stages in store/packs (the packaged service is safe).

**Cause.** Only a data folder that the node made itself was closed.

**Fix.** The node gives `store/` mode 700 at every start.

**Test.** `TestANodeClosesItsStoreToOtherUsers`.

**Cost.** Another user can no longer copy the folder through its group.
