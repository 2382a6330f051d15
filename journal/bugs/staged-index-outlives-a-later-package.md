# A staged index lands without a package that was staged after it

State: fixed

**Found by** the model that fixed [the same for an earlier package](staged-index-outlives-its-staged-package.md), by reading its fix.

**How it showed.** Revision 1 has an index, and revision 2 its package. The second is dropped with `--revoked`, and the landing exits 0. So did one whose package was a symlink, whose index only repeated a dropped one, or whose package was deleted before the version that it was staged on expired.

**Cause.** The landing searched a list only for what it knew to have gone, and nothing keeps a dropped revision or an expired tree.

**Fix.** In those two cases it reads the list, and looks up each package and its SHA-256 (`indexfile.Lookup`). To do so always would cost every landing as much as its index is long. A revision now also records the packages that were staged as symlinks.

**Test.** `TestAnIndexDoesNotLandWithoutAPackageThatWasStagedAfterIt`, `TestAnIndexDoesNotLandWithoutAPackageOnceItsVersionHasExpired` and the script `named_staged_package`.

**Cost.** Such a landing makes a few lookups for each package, once; that was not timed. An archive that is partial on purpose then needs `--allow-missing`.

## Lists that couldn't be read

At first a list that was only in xz, or past 64 MiB of lists in all, passed unchecked after an expiry, so as not to refuse every large release that had waited. Now such a list is refused, and far fewer are unreadable.
xz is decoded block by block, with a bounded window, and the 64 MiB are for each list, up to 1 GiB in all. `TestALookupPassesOnlyAListThatItHasRead` was seen to fail without that, as was the real program with a list from `xz`.
A larger list, or one in xz with a filter or several streams, needs `--allow-missing` once its version has expired.
