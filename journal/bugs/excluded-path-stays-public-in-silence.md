# An excluded path stays public in silence

State: partly fixed (not far from the change, in a large prefix)

**Found by** a model that reproduced [a known limit](limit-excluded-path-stays.md).

**How it showed.** A file was published by mistake, removed from the source, and excluded. Jobs that publish a tar or a `--base` folder said nothing, and it stayed public.

**Cause.** Such a source has no last publish to compare its patterns with, so it sent only the paths that it had skipped.

**Fix.** It says that it has no last publish, and the origin searches for the patterns. It reads all of a prefix with up to 10,000 paths. In a larger one it lists the folders that lead to the request's own paths, up to 10,000 names.

**Test.** `TestATarsExclusionNamesAPublishedPathThatItLacks` and `TestAFoldersExclusionNamesAPublishedPathThatItLacks`, which were expected to fail. `still_public.txt` now wants one more true warning. `TestKnownAnExcludedPathIsNamedAnywhereInALargePrefix` shows what remains.

**Cost.** Such a job is warned at every run, also of other people's folders that it excludes. It reads up to 10,000 names, about 20 ms by the earlier figure of 2 s a million. An origin on 0.8.0 refuses the new field, so upgrade the origin first. In a large prefix, a match in a folder that the job doesn't touch is still not named.

**What failed, and wrong guesses.** Searching the whole prefix takes 4 s at 2 million files, for every job of a farm that has one `--exclude`. Remembering the last search at the leader would make that follow the change, but the first job after each election would still wait. Neither was built.
