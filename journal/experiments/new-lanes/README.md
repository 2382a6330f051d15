Opens further connections for any content of 224 KiB or more; see [the comparison](../../client-lookups.md#connections-opened-later). It applies to commit 3459533.
