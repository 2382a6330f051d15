# 2. A takedown erases objects that something else needs

State: fixed on servers of this release; one that runs 0.4.0 can still do it

**Found by** a model's independent test of 0.4.0.

**How it showed** A takedown holed a file that had the withdrawn one as a chunk, the permanent record, or a mirror's folder whose manifest had the same bytes.

**Cause** Only the origin's retained versions were searched for other users of the bytes, and every store then zeroed the count. Entries were matched by object,
whatever their kind.

**Fix** Each store [counts for itself](../recounts.md), and withdraws entries by the file's SHA-256. Orders still leave out the objects of a contained file, for
servers on 0.4.0. The origin's search now passes over folders that it can't read, which used to block the order.

**Test** `TestATakedownSparesWhatTheOriginDidNotKnowToBeShared`, `TestATakedownSparesAChunkOfAFileThatIsBeingPublished` and `TestALostFolderHoldsUpNoTakedown`, seen to
fail without the fix. The five cases pass.

**Cost** As for [bug 1](001-republished-file-freed.md).

**For the changelog** A takedown could erase part of another file, a folder or the permanent record. Upgraded servers find such holes at their first start, and
fetch what another server still has.
