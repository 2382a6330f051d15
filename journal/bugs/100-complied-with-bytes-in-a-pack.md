# 100. Every origin node had complied, and still had the bytes in a pack

State: fixed

**Found by** a model's fault run on 0.4.0, once.

**How it showed** At the end of the run a taken-down file's bytes were in a pack on every origin node.

**Cause** A publisher on a slow link sends a patch, which holds the file's new bytes under IDs that no order names. It stayed on every origin node, under a
lease and then as dead space. That was reproduced on 0.4.0 and fits the run, which had slow links and left the mirrors clean, but the run's own packs weren't
kept. Patches that a server has dropped, or made for a tree that was never committed, leak in the same way.

**Fix** An order shreds every patch that nothing holds. A pack remembers having dead frames that were in no version, and an order has it rewritten. What is
unreferenced when the order comes is erased if it is later freed. Nothing ties what a publisher sends *after* the order to it, so while an order is in force an
origin node erases every abandoned upload as it frees it, when its lease ends.

**Test** `TestPatchesThatWereLetGoAreErased`, which needs the new code. On the real programs a script left the bytes on all three nodes with 0.4.0 and just
before this fix, and on none after it. `TestPiecesThatArriveAfterTheOrderAreErased` was seen to fail without the last rule.

**Cost** While an order is in force, an abandoned upload costs each origin node a rewrite of the packs that it touched. An order rewrites the packs that held patches or abandoned uploads; the first after an upgrade, all that have dead space. A patch that is in transit
when an order comes is sent again or done without.

**What failed, and wrong guesses** It was first put down to the dead copies of [bug 65](065-taken-down-bytes-stay-on-disk.md). The same seed failed again after
that fix, in one run of ten.

**For the changelog** A taken-down file's bytes could stay on a server's disk inside a patch.
