# A node that lacks an order gives a staged file

State: fixed

**Found by** a model that tested suspected bugs from a reading of the code.

**How it showed** Its public port gave 503, but `get --stage` gave the withdrawn bytes.

**Cause** The call asked only whether the node may lead.

**Fix** It asks for `standing.ServeObjects` too.

**Test** `TestANodeThatLacksAnOrderGivesNoStagedFile`, and the case on the real programs.

**Cost** None.
