# A mapped file of an expired version outlasted a takedown

State: fixed

**Found by** a model that tested [the first fix](mapped-pages-outlast-a-takedown.md).

**How it showed.** A program still read the withdrawn bytes 100 s after the order.

**Cause.** The mount dropped the pages by opening the file's path, which had gone with its version.

**Fix.** An open file that is taken down has an unlisted name at the top of the mount, which needs no version or server.

**Test.** `TestATakedownTakesBackMappedPages/expired`, seen to fail without the fix. The tester's script passes.

**Cost.** None.
