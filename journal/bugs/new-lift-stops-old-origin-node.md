# A refused lift stops an origin node that runs 0.3.0

State: fixed

**Found by** a model's independent test.

**How it showed** `takedown --lift 1` said that there was no such order, but left an entry in the log that 0.3.0 can't read.

**Cause** The lift was proposed first, and refused only when it was applied.

**Fix** The leader looks for the order before it proposes. If there is one, the log has the later format already.

**Test** `TestALiftOfNoOrderStaysOutOfTheLog`, seen to fail without the fix. The finder's script passes.

**Cost** None.

**For the changelog** `takedown --lift` of an order that doesn't exist no longer stops an origin node that runs 0.3.0.
