# 49. `pin --write` can race to a lower version

State: fixed

**Found by** a model's independent test of 0.4.0.

**How it showed** Two writers with different state folders: the list named version 2, and then 1.

**Cause** The proof of `pinlist.Raise` rested on a shared floor. A writer deleted only lower drafts.

**Fix** A writer deletes the drafts of every other version before it reads the list. Of two writers, the later drafter either deletes the other's
draft or reads what it became.

**Test** `TestAHigherWriterCantBeOverwrittenByOneWithAnotherFloor`. Seen to fail without the fix. The case pin-write-races-to-lower passes.

**Cost** A higher writer may have to pin again.

**For the changelog** Two `pin --write` commands with different state folders could leave the lower version.
