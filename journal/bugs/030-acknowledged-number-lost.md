# 30. After `recover`, an acknowledged version's number reads as expired

State: partly fixed (when nobody at hand has the signed root)

**Found by** the project's own journal or manual, and reproduced by a model on 0.4.0.

**How it showed** The one survivor had the entry but no news of its commit. The changes were kept, and the number gave exit 5.

**Cause** A number is kept only on evidence of its commit, and the publisher's signed root could not be given.

**Fix** `recover` takes the newest root in the state folder (`--state`) as evidence for the log's own versions, and reports any numbers that go.

**What remains** With no such root, the survivor's disk is the same whether its last entry was committed or the lost majority gave that number to other content.
To keep the number would in the second run mix two trees in one pinned session. So it expires, which is an explicit error, and no change is lost.

**Test** `TestAPublishersSignedRootKeepsAnAcknowledgedNumber`. Seen to fail with the fix taken out. The case acknowledged-number-lost passes, as its publisher
and `recover` share a state folder. `TestAnAcknowledgedNumberIsKeptThoughNothingShowsItsCommit` is an expected failure.

**Cost** None.

**For the changelog** `recover --state DIR`, with the last publisher's state folder, keeps the numbers of the last versions.

## In 0.7.0

The rest has no fix. To acknowledge only once a majority has stored the commit would add a round to each publish, and the one survivor may still be outside that majority.
To wait for every node would stop publishing when one is cut off. A survivor that was cut off just after it stored the entry has the same disk, whether the others then committed or replaced it.

Logs that are copies now count as evidence too, [where a majority stored the entry in its term](new-backups-log-counts-as-vote.md#in-070).

**A second reading,** by a model that wrote none of this: it holds for a lone survivor that was cut off, but not for one that was in touch, nor where a majority's logs survive. Left to try: acknowledge only once a majority, and every other node that is in touch, has stored the commit. That costs each publish a round, which is a price and no proof.

That was not built. It changes what every publish waits for, and there was no time to put such a change through the fault runs.
