# A mirror on an origin node's folder ended an embargo

State: fixed

**Found by** a model that tested keys, embargoes and takedowns.

**How it showed.** `slipway mirror` started on a retired origin node's data folder accepts it with no warning, follows the head, and gives files under embargo to anyone by hash.

**Cause.** A mirror took any store of its repository, and heeds no private marks.

**Fix.** It refuses a store that no mirror owns, if that has a stage, the record, or a log beside it. Heeding the marks instead would cost every mirror a walk for each version.

**Test.** `TestAMirrorRefusesAnOriginNodesFolder`.

**Cost.** A retired node that becomes a mirror copies the tree again.
