# A cut apt list lands in place of an empty one

State: open; no fix is possible without refusing sound lists

**Found by** a model that tested this release's fixes.

**How it shows.** A `Packages` that is cut in the last field of a stanza replaces an empty one, and clients don't see the packages after the cut. The same goes for a first list.

**Cause.** [A last line with no end](apt-list-that-is-cut-in-mid-line-lands.md) counts as a cut only if the parent's list ended its own. An empty one doesn't show what its tool writes.

**Why it stays.** The cut list is byte for byte one that a script which joins its lines would write for fewer packages, and apt reads it. No client loses a package that it had. The manual now says which parent it means.

`TestKnownNoDoubtfulListLands` shows what remains.
