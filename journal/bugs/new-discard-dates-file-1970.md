# `--discard` dates a file 1970

State: fixed

**Found by** a model that tested this round's code independently.

**How it showed** A file that this copy had published came back with the time 0.

**Cause** It was restored from the record, which has no stamp for what it published.

**Fix** The stamp is looked up in the version.

**Test** `undone.txt`, which was seen to fail without the fix at an earlier step. The tester's script passes.

**Cost** None.

**For the changelog** `checkout --discard` gives files the version's times.
