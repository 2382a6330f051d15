# A primary.xml that is staged again is not checked

State: fixed

**Found by** a model that tested the latest fixes.

**How it showed.** A stage got one list, another, and the first again. That one landed, naming a deleted package.

**Cause.** [A fix](respin-is-refused-for-a-superseded-primary.md) went by the revision that changed each list, and a repeat changes nothing.

**Fix.** It goes by the last revision that names each.

**Test.** `named_restaged_primary.txt`, seen to fail without the fix.

**Cost.** None.
