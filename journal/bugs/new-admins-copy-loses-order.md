# A takedown on a restored origin erases the admin's copy of an earlier one

State: fixed

**Found by** a model's independent test in the last round.

**How it showed** An origin was started on a backup from before a takedown. The next takedown rewrote `admin.key.takedowns` without the first, so `recover` couldn't bring that back.

**Cause** The file was replaced by the origin's orders.

**Fix** It keeps the orders that the origin lacks, and the command warns of each. At first those were matched by file alone, which lost a second order against a lifted file, as a later tester found.
Now each file's orders are compared in sequence, by stamp.

**Test** `TestTheAdminsCopyKeepsAnOrderThatTheOriginHasLost` and `TestTheAdminsCopyKeepsASecondOrderAgainstOneFile`, seen to fail without the fix, and `TestALostOrderIsKeptOnlyIfItIsTheLastWordOnItsFile`.

**What failed, and wrong guesses** To keep every order whose file and stamp the origin lacks would be wrong. The last order against a file decides, so a lost one that had been lifted would undo one that was given since.

**Cost** None.

**For the changelog** Nothing: no release had that file.
