# The garbage collector takes most of a busy relay's CPU

State: fixed

**Found by** a model, on 200 real mirrors with 2 million files. In a burst, collection took 38 to 61% of the CPU of the relays with most connections.

**Cause.** The readers' cache kept its 56 MiB while shreds and other mirrors' connections took the rest of the heap. It gave way only to connections, and only when somebody read from it.

**Fix.** It is [fitted to what the heap has left](../mirror-cpu.md#the-collector) after each collection.

**Test.** `TestTheCacheYieldsToTheRestOfTheHeapThoughNobodyReads`. It needs the new code, so the fault was shown on the real programs.

**Cost.** Readers of a busy relay miss the cache more often. It keeps at least 8 MiB.
