# A carried disk could leave out a takedown

State: fixed

**Found by** a model that tested exports, caches, CDNs, the redirector and offline mirrors.

**How it showed.** A carried disk that lacks an order (filled with 0.3.0, or by an untrusted carrier) still brings the later version: the offline site takes it, reports no problem, and goes on giving the taken-down file.

**Cause.** A root doesn't say which orders came before it, and a mirror with fixed sources has nobody else to ask.

**Fix.** Once such a mirror has a checkpoint, it takes a version only with a checkpoint from that version on, which holds the orders. A serial in each root would have been unreadable to 0.6.0's clients.

**Test.** `TestAFixedSourcesVersionNeedsItsCheckpoint`.

**Cost.** Its sources need 0.6.0 or later. A carrier can still bring nothing at all.
