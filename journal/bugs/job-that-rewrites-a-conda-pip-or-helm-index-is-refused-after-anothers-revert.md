# A job that rewrote a conda, pip or Helm index was refused after another's revert

State: fixed

**Found by** a model that tested this release's fixes.

**How it showed.** Once one job of a shared `--id` was reverted, no other could rewrite `index.html`, `index.yaml` or `sha256sums.txt`.

**Cause.** [The last fix](jobs-rerun-replaces-a-reverted-keyring-or-index-html.md) narrowed what jobs share. But no table of names can do: `index.html` is one job's whole work, and another's by-product.

**Fix.** The reverted version tells which. If it brought a package, whatever may be an index doesn't count, since its rerun would bring that package too.

**Test.** `TestASiblingOfARevertedJobRewritesItsPackageManagersIndexes`.

**Cost.** A rerun whose package has another name each time could replace those files, until [the list was narrowed](jobs-rerun-with-a-zipped-log-undoes-the-revert-of-an-index.md).
