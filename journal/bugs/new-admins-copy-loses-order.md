# A takedown on a restored origin erases the admin's copy of an earlier one

State: partly fixed (not if the origin has an earlier, lifted order against the same file)

**Found by** a model's independent test in the last round.

**How it showed** An origin was started on a backup from before a takedown. The next takedown rewrote `admin.key.takedowns` without the first, so `recover` couldn't bring that back.

**Cause** The file was replaced by the origin's orders.

**Fix** It keeps the orders against files that the origin has none for, and the command warns of each.

**Test** `TestTheAdminsCopyKeepsAnOrderThatTheOriginHasLost`, seen to fail without the fix.

**What remains** Orders are matched by file alone, as a later tester found. Matching by stamp too hasn't been tried. `TestKnownTheAdminsCopyKeepsASecondOrderAgainstOneFile` is expected to fail.

**Cost** None.

**For the changelog** Nothing: no release had that file.
