# A first copy straight after a huge import times out

State: fixed by reading; not run again at 20 million files

**Found by** a model's [comparison with 0.7.0](../release-0.8-speed.md#growth), which has the same fault. 0.2.0 copied this tree in 90 s.

**How it showed.** On eight cores, `slipway-lab bench import copy --stream --index 1kB --files 20000000 --bytes 2GB` imported the tree, and at once ran `mirror --once`. About 40 s later that exited 6,
with "no server could give 8 objects: … stopped sending". Each release ran once. With 2 million files every copy finished.

**Cause.** It was not traced. The likely one is that an origin's objects are private until a walk of their version has marked them, and a request waits for that in silence (`discloser.awaitDisclosure`).
The walk's time follows the import's size, and one goroutine lists all its folders. An object that it reaches after the mirror's 30 s would give just this error.

**Traced in 0.9.0,** by reading. That goroutine lists folders depth first, and a mirror asks for all of a node's children at once. So its second request, for the top folders, waits until the listing has come to the last of them, which is nearly the whole tree.

**Fix.** A node that is given during a walk names its child nodes, and those are then given at once too. Content still waits for the walk, which goes in the order in which mirrors ask.

**Test.** `TestANodeOfADisclosedTreeDoesNotWaitForTheWalk` in `internal/store`.

**Cost.** During a walk, such a node is read once more, and up to 65,536 IDs are kept.
