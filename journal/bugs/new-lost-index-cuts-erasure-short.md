# A server that loses its index during an erasure complies too soon

State: fixed

**Found by** a model's reading of the store, after another's test had once seen taken-down bytes kept on a full thin volume. It was shown in a test of the store, not on the real program.

**How it showed** The pack with a large file's chunk list had been deleted, and one with its chunks had not, when the index was lost. The server rebuilt the index and complied.
The chunks stayed until the collector freed them: half a minute, or until the leases that were open at the rebuild end.

**Cause** The marks on packs are saved with the index. A rebuild takes the chunks for loose objects, and nothing ties them to the order. A disk that is too full for a
checkpoint gives up the old one first, so a crash is then enough.

**Fix** The catalog notes the last set of orders whose erasure ended. If the index is rebuilt while they differ from those in force, the erasure shreds every loose object, once (`store/cutshort.go`).
That waits until every held tree is counted, so nothing that a version needs can go, even beneath a lost node.

**Test** `TestAnErasureThatLostItsIndexHalfwayIsCompleted` and `TestAnErasureThatLostItsIndexSparesWhatLiesBeneathALostNode`, seen to fail without the fix.
`TestALostIndexCostsAnUploadNothingOnceTheErasureHasEnded` guards the other side.

**Cost** A new key in the catalog, which 0.4.0 ignores, and one write for each order. Uploads and a first copy lose their progress if the index is lost in the middle of an erasure.
If versions are damaged too, the server complies only once they are repaired or have expired, since a loose object may then be the last copy of a part of theirs.

`TestTakedownsAgainstModel` met that in CI, on a seed that lost a pack before the first checkpoint. It had wanted every erasure to succeed, while excusing any bytes that a damaged store kept: a false "complied".
Now it takes that one error from a damaged store, and wants the erasure to end after a repair, with no excuse.
If a version is damaged as well, the server reports `pending` until that is repaired or has expired.

**What failed, and wrong guesses** The first attempt freed nothing, and held the report back until the collector had dealt with those objects. `TestFaultsAgainstModel` refused it: an erasure must not wait for a lease, which can last an hour.
Deleting the packs in an order that keeps the chunk lists to the last can't work, since one pack may hold one file's list and another's chunks.

**For the changelog** A server that lost its index during a takedown could say that it had complied with some of the file still on its disk.
