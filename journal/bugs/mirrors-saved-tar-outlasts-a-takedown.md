# A mirror's tar outlasts a takedown

State: fixed

**Found by** a model that tested this release's fixes.

**How it showed.** The mirror counted as having complied, with the file still in its `dropped-N-ID.tar`.

**Cause.** Nothing knows of the tar once it is written.

**Fix.** By a model. Erasing a file now includes the tars in the data folder, on mirrors and on origin nodes, where `recover` leaves a fork's. Each is hashed once for each change of the orders, and written again without the file.
Without room for that, the server says so and doesn't count as having complied. To count every tar as a problem would have held up takedowns that have nothing to do with it.

**Test.** `TestATakedownReachesWhatAMirrorSaved` in `e2e`, seen to fail without the fix.

**Cost.** Erasure waits while the tars are read. A tar that is being written when an order comes is put right up to 5 s after it is finished. A node that was left behind hears no new order.
