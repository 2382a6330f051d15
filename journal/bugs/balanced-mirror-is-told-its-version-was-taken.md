# A mirror behind a balancer is told that its version was taken

State: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** The advertised address led to another mirror. The origin found nothing missing there, and the first mirror let its version expire.

**Cause.** An empty gap counted as success.

**Fix.** A report names the root, and the address must list it. Otherwise `status` shows a problem, and the mirror writes its tar.

**Test.** `TestAMirrorWhoseAddressLeadsToAnotherWritesItsTar`

**Cost.** None.
