# A staged promotion lands a withdrawn package

State: fixed

**Found by** a model that tested stages and the other tools of release engineers.

**How it showed.** A version deleted a staged copy's source, and another added a file under a staged `--sync`. Both stages landed with exit 0. With no stage, both conflict.

**Cause.** A revision kept only its changes.

**Fix.** It keeps its copies' sources and its sync's scope, and the landing checks them. See [the design](../slow-publish.md#conditions).

**Test.** `TestAStagedPromotionDoesNotLandAWithdrawnPackage`, `TestAStagedSyncDoesNotLandBesideALaterFile`.

**Cost.** Two lookups at the landing for each copied file. A synced folder that has changed is read whole.
