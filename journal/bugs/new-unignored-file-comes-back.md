# A spared file is published once it is no longer ignored

State: fixed

**Found by** a model that tested this round's fixes independently.

**How it showed** A withdrawn package in an ignored folder stayed on disk, and went out again when the ignore line was dropped.

**Cause** The fix of bug 6 dropped a spared file from the record, so it passed for a local addition.

**Fix** It stays in the record, with its folders. Once it isn't ignored, a publish passes over it and a checkout removes it; if it was edited, both name it.

**Test** `TestASparedFileIsNotPublishedOnceItIsNoLongerIgnored`. Seen to fail without the fix. The tester's script passes.

**Cost** A list of such paths in the record, which 0.4.0 ignores.

**For the changelog** Nothing: no release had it.
