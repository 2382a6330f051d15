# Restarted with the origin down, a redirector lost the deleted packages

State: fixed

**Found by** a model that read the redirector's history.

**How it showed.** If the mirror had skipped any later version, a package that it held gave 503 at every try.

**Cause.** The list of versions ended with an error at the first that no live server had, and nothing was on disk.

**Fix.** Now [the history](../redirector-history.md) is saved. Without that file, the list goes on past such a version, and counts as incomplete, so only a name that it doesn't find gets 503. A version that can't be read is stood in for by the one before, unless the path changed between them.
A missing `.sig` used to get 404 from an incomplete history. It now does only if its package is found, in a version that has none.

**Test.** `TestWithTheOriginDownASearchGoesPastWhatTheMirrorsSkipped`, seen to fail without the fix.

**Cost.** A search waits up to 3 s for each version that nobody can give, and 5 s in all.
