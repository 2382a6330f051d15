# 100. Every origin node had complied, and still had the bytes in a pack

State: fixed, as far as can be told

**Found by** a model's fault run on 0.4.0, once.

**How it showed** At the end of the run a taken-down file's bytes were in a pack on every origin node.

**Cause** Not confirmed. That run brings old contents back after they expire, which leaves the dead copy of [bug 65](065-taken-down-bytes-stay-on-disk.md) on
every node alike.

**Fix** That of bug 65.

**Test** `TestCopiesThatWereFreedEarlierAreErased`. The same seed passed in one run afterwards, but a seed doesn't fix the interleaving.

**Cost** As for bug 65.

**For the changelog** Nothing beyond bug 65.
