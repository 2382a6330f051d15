# Dropped tar undoes the kept history

State: fixed

**Found by** a model that tested the operator's tools.

**How it showed** Once a fork's last shared version had expired, publishing the tar and its deletions undid the kept history's changes.

**Cause** The base was sought only among the kept versions, and otherwise was silently the new head.

**Fix** Any source's copy of the shared version is the base. With none, the report says what the tar is, and the list ends in `.absent`.

**Test** `TestTheOtherSideOfAForkIsSavedOrAskedAbout`.

**Cost** A script that expects `.deleted` finds none in that case.
