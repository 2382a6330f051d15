# `recover` can't read from a survivor that waits for takedown orders

State: fixed

**Found by** a model's independent test of [the fix for a node that starts alone](new-lone-node-serves-taken-down.md), which caused it.

**How it showed** A survivor had missed a takedown, and was started without a majority. `recover` on another disk was silent for 100 s, and then advised giving up the permanent record, which the survivor held whole.

**Cause** Such a node gives no objects on its public port until a member brings the order, and none would come. `recover` read from that port.

**Fix** `recover` reads from a survivor's TLS port, as a member does, if the survivor has given it its log. One that hasn't is already reported, with the advice to recover on that node.

**Test** `TestARecoveryReadsFromASurvivorThatWaitsForOrders`, seen to fail without the fix. The tester's script passes.

**Cost** None.

**What failed, and wrong guesses** The author of the first fix saw this case, and took it for too rare. Opening the public port would give the file's chunks and patches, which no order names.

**For the changelog** Nothing: no release had it.
