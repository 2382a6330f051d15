# A refilled slot is judged by its old record

State: fixed

**Found by** a model that tested this round's fixes independently.

**How it showed** Two directories took turns behind a link, each filled from the other. `checkout` kept a reverted package as a local edit, and the next publish sent
it.

**Cause** The fix of bug 4 left each directory its own record, which a refill outdates.

**Fix** If the link has been used with another directory since, a checkout scans the whole tree and names every local edit.

**Test** The last part of `links.txt`. Seen to fail without the fix. The tester's script passes.

**Cost** That checkout reads what changed in the slot, and edits left there need `--discard` or moving aside.

**For the changelog** Nothing: no release had it.
