# A first copy straight after a huge import times out

State: open

**Found by** a model's [comparison with 0.7.0](../release-0.8-speed.md#growth), which has the same fault. 0.2.0 copied this tree in 90 s.

**How it showed.** On eight cores, `slipway-lab bench import copy --stream --index 1kB --files 20000000 --bytes 2GB` imported the tree, and at once ran `mirror --once`. About 40 s later that exited 6,
with "no server could give 8 objects: … stopped sending". Each release ran once. With 2 million files every copy finished.

**Cause.** It was not traced. The likely one is that an origin's objects are private until a walk of their version has marked them, and a request waits for that in silence (`discloser.awaitDisclosure`).
The walk's time follows the import's size, and one goroutine lists all its folders. An object that it reaches after the mirror's 30 s would give just this error.

**Fix.** None. If that is the cause, the copy works once the walk has ended, and a running mirror, which keeps trying, is only delayed. Neither was tested.
