# A repair on a slow link fetches each object many times

State: fixed

**Found by** CI, where `TestAStoreThatIsBehindACurrentLogIsRefilledBeforeTheNodeCounts/packs` failed about one run in fifty. A model traced it.

**How it showed** An origin node that had lost its packs needed 25 to over 60 s to fetch 600 kB at 50 kB/s, and didn't count meanwhile.

**Cause** A repair gave the scheduler no sizes. It takes such an object for a small manifest node, so a request for four chunks looked late within 200 ms and was made again.
Eight requests then carried the same chunks, whole, and starved the node's other fetch.

**Fix** The store tells the size of what it lacks, from the index or from the node that refers to it, and a repair fetches in parts like any other transfer.
It keeps its place at the front of the line. The same case took 22 to 34 s in 96 runs. The test's limits are unchanged.

**Test** `TestALargeObjectIsRepairedInParts`, seen to fail without the fix.

**A wrong guess** was that the two fetchers, the start's and the background repair, were the whole cause. They do both fetch, which is why it takes twice the floor of 12 s. That is bounded, and stays.

**Cost** None.
