# A full export kept a taken-down file in its adopted folder

State: fixed

**Found by** a model that tested exports, caches, CDNs, the redirector and offline mirrors.

**How it showed.** On a full disk a taken-down file leaves the trees but stays in the adopted folder.

**Cause.** The sweep went by the saved state, and a failure to save ended the attempt before it.

**Fix.** The sweep goes by the orders in memory, and starts whatever else has failed.

**Test.** `TestTheAdoptedFolderIsSweptThoughTheStateCannotBeSaved`.

**Cost.** While the disk is full, each attempt reads the adopted folder again.
