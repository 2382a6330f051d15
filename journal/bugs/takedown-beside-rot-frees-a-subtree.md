# A takedown beside a rotten folder frees a whole subtree

State: fixed

**Found by** the store's fault model, about once in 4,000 cases. A model took that for the test's mistake, and taught it to expect the loss. Another, reading loosened tests, doubted that.

**How it showed.** A folder's node is damaged, and a file is taken down whose bytes equal a node directly beneath it. The store frees that node and everything under it, though a retained version needs them.

**Cause.** The partial recount takes a node that it can't read to count none of the withdrawn objects. For a piece of a file that risks only the piece. Here it was a node's last count.

**Fix.** Such an object keeps its count until the damaged node is repaired or gone, and the store then recounts. The first guess, that the purge walked into the node's children, was wrong. A full recount at once was tried too: it spared the subtree, but erased the node even where a sound parent named it.

**Test.** `TestTakingDownACopyOfANodeSparesWhatARottenFolderNeedsBeneathIt`, and `TestFaultsAgainstModel` without its excuse.

**Cost.** Taken-down bytes that are also a manifest node stay on a damaged disk until its repair.
