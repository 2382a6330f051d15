# The git recipe is refused when a folder empties

State: fixed

**Found by** a model that tried 0.8.0's rule for deletions.

**How it showed.** A commit removed a recipe, and `git diff --name-only | slipway publish --paths-from -` exited 3 for its folder. The next commit's run passed, so the first was never published.

**Cause.** The scan deletes a folder that has gone if all that it held is listed. The guard then refused that deletion, since git lists no folders.

**Fix.** With a list, a deleted folder that held something is judged by what it held. An empty one must still be named.

**Test.** `prune.txt`.

**Cost.** None.
