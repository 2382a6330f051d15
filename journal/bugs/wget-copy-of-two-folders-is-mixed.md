# A copy of two folders by wget is mixed

State: fixed

**Found by** a model that published in the middle of each form of wget's command. 0.8.0 has it.

**How it showed.** `wget -m URL/pool/ URL/dists/` exited 0 with the old pool and the new `Packages`.

**Cause.** The second listing has no `Referer`, and counted as a download, which is always the newest whatever has been copied.

**Fix.** By a model. A listing must fit the folders that the visit has copied.

**Test.** `TestACopyOfTwoFoldersHasOneVersion`, seen to fail without the fix, and the case.

**Cost.** A copy of another folder within two minutes is stale if the first has changed.
