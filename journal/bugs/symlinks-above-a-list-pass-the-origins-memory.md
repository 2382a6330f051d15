# Symlinks above a list pass the origin's memory

State: fixed

**Found by** a model that tested [the rewritten check](../index-check.md).

**How it showed.** One empty `Packages` behind 9,000 symlinks took a node to 2 GB, again at each restart. No release had this.

**Cause.** The search for a list's archives copied the whole way at each folder, and went farther than any reader.

**Fix.** Each place points to the next, and the search ends at 40 symlinks or 4,096 bytes.

**Test.** `TestNoIndexIsSoughtBehindMoreSymlinksThanAReaderFollows`.
