# Two more ways for a file to replace a folder with excluded paths

State: fixed

**Found by** a model's independent test of [two](new-overwrite-of-a-leaf-deletes-excluded.md) earlier [fixes](new-folders-own-ignore-file-lost.md). 0.4.0 has both.

**How it showed** A symlink took the place of a folder, and the publish exited 0 and deleted that folder's excluded paths. One way was `--overwrite` from a tree with no record.
The other was a tar or `--base`, where only a published ignore file named those paths.

**Cause** The first never reached the check of what the head has there. For the second, that check went only by the source's own rules, and was skipped if it had none.

**Fix** Every source that may overwrite has that check, with the published ignore files wherever it has none of its own.

**Test** `TestATreeWithNoRecordOverwritesNoFolderWithExcludedPaths` and `TestNoSourceReplacesAFolderWithPathsThatAnIgnoreFileExcludes`, each seen to fail without the fix. The tester's scripts pass.

**Cost** A publish with `--base` or `--overwrite` and no `--sync` first makes a dry run of its paths, which takes two more exchanges with the origin. A tar of 10 files over a tree of 50,000
went from 33 to 36 ms on loopback, as medians of nine. It reads the head only if that run shows a folder in the way.

**What failed** The first fix read the head every time. With four mirrors frozen, each such publish then took 3 s longer. `TestATarOverABaseThatReplacesNoFolderReadsFromNoPublicServer` fails with it.

**For the changelog** `publish` with `--overwrite` or `--base` now exits 3 if a file of yours would replace a folder that has excluded paths.
