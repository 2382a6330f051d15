# A second `wget -r` of an rpm repository gets the old `repomd.xml`

State: fixed

**Found by** a model that read the day's fixes, before the release.

**How it showed.** Within two minutes of a first copy, it exited 0 with the new packages and lists, and an index whose lists were missing. 0.8.0 does it too.

**Cause.** wget has two visits. The listing ends the one for downloads. In the other, the hash-named lists come first and count as a read of `repomd.xml`, which so hasn't rested.

**Fix.** By a model. A recursive wget sends `Referer` with all but its first request. Those now have one visit, whatever they ask for, and [keep its version](tree-copy-is-mixed-by-a-publish-at-the-redirector.md).

**Test.** `TestEachCopyOfARepositoryHasTheNewIndex`, seen to fail without the fix, and the case. It replaces a test whose wget sent no `Referer`.

**Cost.** See that page.

**What failed.** The first form had the second listing end both visits. But it would also end that of a script which lists a folder twice between its indexes, and it did nothing for a publish in mid-copy.
