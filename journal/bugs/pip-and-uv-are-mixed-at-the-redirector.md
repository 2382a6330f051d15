# pip and uv are mixed at the redirector

State: fixed

**Found by** a model that read which requests a visit remembers.

**How it showed.** A lone pip or uv installed `app` of one version and `lib` of the next, and exited 0.

**Cause.** A path that ends in a slash counted as a listing, which no visit remembers. But `simple/NAME/` is their index.

**Fix.** By a model. A folder's page is an index to a Python installer or a package manager. The first form took in [every unknown tool](rclone-sync-of-many-folders-stays-stale.md). It has changed if anything in the folder has, so that covers a generated listing too. The top folder's is still only looked at.

**Test.** `TestPipAndUvReadEveryPageInOneVersion`, seen to fail without the fix, and the case.

**Cost.** A pip that follows another within two minutes can be stale, if a project that the first read has changed. One that reads over 128 projects, and never rests for two minutes, can be stale for up to 30.
