# `recover` doesn't say which nodes it failed to stop

State: fixed

**Found by** a model's reading of the code.

**How it showed** A survivor that didn't get the new key list was reported like one that did.

**Cause** The call's error was dropped, since a node also finds out by asking.

**Fix** The report names each origin node that didn't confirm the list, as `untold` in JSON. Such a node is one of those [left behind](022-left-behind-nodes.md), until it hears.

**Test** `TestARecoveryNamesTheNodesThatItCouldNotTell`.

**Cost** None.

**For the changelog** `recover` names the old nodes that it couldn't tell.
