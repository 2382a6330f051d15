# A takedown blocked a folder behind a CDN

State: fixed

**Found by** a model that tested keys, embargoes and takedowns.

**How it showed.** After the takedown of a file whose bytes are another folder's node, every client read beneath that folder exits 6 through a GET-only CDN.

**Cause.** `GET /objects/` refuses whatever an order names, and a client that can't POST had no other way to a node.

**Fix.** After a 451 it asks `/parts/`, which gives what a version needs.

**Test.** `TestANodeWithATakenDownFilesBytesIsReadByGET`.

**Cost.** None.
