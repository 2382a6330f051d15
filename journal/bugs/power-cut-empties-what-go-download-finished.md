# A power cut empties what the Go package has downloaded

State: fixed

**Found by** a model that tested the clients and connectors.

**How it showed.** After `Session.Download` had returned, a power cut left its file empty under its final name.

**Cause.** [The fix for `get`](power-cut-empties-what-get-finished.md) missed the Go package.

**Fix.** By a model. It too syncs each file before the rename.

**Test.** `TestWhatDownloadHasFinishedOutlastsAPowerCut`, seen to fail without the fix. The tester's script passes.

**Cost.** A sync for each file, which was not measured.
