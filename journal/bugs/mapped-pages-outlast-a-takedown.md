# A mount's mapped pages outlasted a takedown

State: fixed

**Found by** a model that read the manual.

**How it showed.** A program that had mapped a file of a mount could read it for good after a takedown.

**Cause.** The kernel asks the mount nothing for a page that it has.

**Fix.** Every 30 s the mount compares its open files with the orders, and has its second process open any that is taken down. The answer makes the kernel drop the pages. A FUSE notification would be simpler, but [can hang a killed mount](080-killed-mount-hangs.md). The first fix opened the file by its path, and a model that tested it found that an expired version has none. The mount now gives the inode an unlisted name of its own.

**Test.** `TestATakedownTakesBackMappedPages`, whose two cases were each seen to fail without their fix. The tester's script passes. A first form of the test mapped the file in the mount's own process, and hung once, with even Go's timers stopped. A page fault that waited for its own process is the likely cause, so the test now maps it in another.

**Cost.** Such a program gets SIGBUS. An idle mount with an open file asks for orders every 30 s. The second process now runs on a machine with one core too. With `O_SYNC`, it is the read of a taken-down file that fails, and not the open, if it was open already.
