# A copy of a chunk list defeated a takedown

State: fixed

**Found by** a model that tested keys, embargoes and takedowns.

**How it showed.** If a publisher also publishes a copy of a large file's chunk list, a takedown of that file reports all servers complied, but origin and mirror keep every chunk and give the whole file by hash.

**Cause.** A sealed node kept its children for as long as anything counted it, even as a file's bytes.

**Fix.** The recount that follows an order finds who needs each node of the file's chunk lists as a node. One that nobody does is unsealed, so it stays and its chunks go. Two counts in every index entry would have changed the format for one rare case.

**Test.** `TestAFileWithAChunkListsBytesKeepsNoChunk`.

**Cost.** None.
