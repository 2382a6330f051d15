# The upgrade guide's step erases a mended file

State: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** The guide said to run `takedown` again on each path, so as to sign old orders. That erased whatever the path had by then.

**Cause.** No form of the command could name an order.

**Fix.** `takedown --confirm ID` signs one, and gives again one that only a retired key had signed. All advice names that. The origin also [refuses the bare path](repeated-takedown-erases-a-mended-file.md) while the bad version is retained.

**Test.** `TestAnOrderIsSignedByItsID`, and `TestALateTakedownOfAStagedFileIsRecordedUnderItsPath` for a retired key's order.

**Cost.** One flag.

Signing every order when they are listed was weighed: it would put the admin's word under a thief's order.
