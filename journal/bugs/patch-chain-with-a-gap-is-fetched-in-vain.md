# A chain of patches with a gap is fetched in vain

State: fixed

**Found by** a model that tested patches on slow mirrors, on 0.8.0.

**How it showed.** A mirror fetched 16 patches that it couldn't apply, and then the file: 1.7 times its size.

**Cause.** A rewrite has no patch, and nothing checked that the later patches' bases were held.

**Fix.** A chain with a gap is fetched in steps of 1, 2, 4 and so on, and given up at the first step that rebuilds under half of what it should. The case takes 1.05 times the file. Notes don't name bases, and to find them in the skipped versions' manifests would cost more than a patch.

**Test.** `TestAChainWhoseBaseWasRewrittenIsSoonGivenUp` in `internal/mirror`.

**Cost.** Up to eight more rounds of requests for a long chain. Patches before a rewrite in mid-chain are still fetched in vain.
