# 9. An adopted copy brings deleted files back

State: fixed

**Found by** a model's independent test of 0.4.0.

**How it showed** `checkout` adopted an rsync copy without naming a withdrawn package, which the next publish sent.

**Cause** With no record, it still scanned only the paths that the version has.

**Fix** An adoption scans the whole tree, and names what the version lacks unless that is ignored or discarded.

**Test** `links.txt`, which was seen to fail without the fix at an earlier step, and the random histories, whose model has the new rule. The case
adopted-copy-restores-deleted passes.

**Cost** New files must be moved aside for the first checkout of a folder.

**For the changelog** The first `checkout` of a folder exits 3 if that holds paths which the version lacks. Check that no copy adopted by 0.4.0 has brought withdrawn
files back.
