# An excluded path stays public in silence

State: fixed

**Found by** a model that reproduced [a known limit](limit-excluded-path-stays.md).

**How it showed.** A file was published by mistake, removed from the source, and excluded. Jobs that publish a tar or a `--base` folder said nothing, and it stayed public.

**Cause.** Such a source has no last publish to compare its patterns with, so it sent only the paths that it had skipped.

**Fix.** It says that it has no last publish, and the origin searches for the patterns. It reads all of a prefix with up to 10,000 paths. In a larger one it lists the folders that lead to the request's own paths, up to 10,000 names.

**Test.** `TestATarsExclusionNamesAPublishedPathThatItLacks` and `TestAFoldersExclusionNamesAPublishedPathThatItLacks`, which were expected to fail. `still_public.txt` now wants one more true warning.

**Cost.** Such a job is warned at every run, also of other people's folders that it excludes. It reads up to 10,000 names, about 20 ms by the earlier figure of 2 s a million. An origin on 0.8.0 refuses the new field, so upgrade the origin first.

**What failed, and wrong guesses.** Searching the whole prefix takes 4 s at 2 million files, for every job of a farm that has one `--exclude`. Remembering the last search at the leader would make that follow the change, but the first job after each election would still wait. Neither was built.

**A second fix** built the latter after all, and deleted the search of nearby folders. The leader searches the whole prefix before the request's turn, so no other publish waits, and remembers the matches for the last 64 sets of prefix and patterns.
A later job looks only at what has changed since. With the nodes in memory, a million paths took 0.7 s on four busy cores, and the next search 0.05 ms.
So one job waits: the first with a new pattern, which is the one that needs the warning, or the first after an election. Searches of over 10,000 paths go one at a time, and one a minute after the first four.
A job that finds no turn doesn't wait, and is warned that excluded paths may still be public. `TestAnExcludedPathIsNamedAnywhereInALargePrefix` was the expected failure.
