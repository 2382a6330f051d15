# An rclone sync of many folders stays stale

State: fixed

**Found by** a model that read [the fix](pip-and-uv-are-mixed-at-the-redirector.md), within an hour of its landing. It was a regression from that.

**How it showed.** Thirty syncs of 300 folders in a row exited 0 without a new package.

**Cause.** Every unknown tool's listings were remembered, for pip's sake. A visit that has read over 128 things has read anything, and shows no round.

**Fix.** By a model. A folder's page is remembered only for a package manager, and for a client that asks as a Python installer does.

**Test.** `TestACopyOfManyFoldersListsTheNewest`, seen to fail without the fix, and the case.

**Cost.** rclone's listings can be of two versions, as in 0.8.0. It copies one version from `/v/N/`.
