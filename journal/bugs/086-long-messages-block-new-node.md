# 86. Many long messages keep a new node from joining

State: fixed

**Found by** a model's independent test of 0.4.0.

**How it showed** With 11,200 retained versions, each with 4 KB of `<` as its message, a new node never got a snapshot.

**Cause** The snapshot was over the limit of 256 MiB for an envelope, and was refused in silence. A stream was also dropped if its receiver read nothing for 3 s, which
included the time to encode the snapshot. That would explain the failure just under the limit, but we didn't isolate it.

**Fix** The limit is that of protocol buffers, 2 GiB, and passing it is logged. A snapshot is encoded before its stream opens, and its receiver may stall for 30 s.

**Test** `TestASnapshotOfHundredsOfMegabytesIsRead` and `TestASnapshotOutlastsAReceiverThatStalls` fail on 0.4.0. The case long-messages-block-new-node passes: the node joined in 37 s, and the leader peaked at 1.7 GB.

**Cost** A snapshot's dead connection is noticed after 30 s, not 3. A receiver on 0.4.0 keeps its limit.

**For the changelog** A new origin node can join when the retained versions' messages add up to hundreds of megabytes.
