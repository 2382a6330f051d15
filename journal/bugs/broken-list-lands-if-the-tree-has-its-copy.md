# A broken list lands if the tree has its copy

State: fixed

**Found by** a model that tested [the rewritten check](../index-check.md).

**How it showed.** A list that had never been judged, since its `Release` didn't list it, was copied over another suite's sound one. It landed, and apt got 404.

**Cause.** An index counted as unchanged if the parent had the same bytes anywhere in that archive.

**Fix.** It is unchanged only if the parent gives clients the same in its own place. A list to which a suite's symlink is pointed counts as new too. A copy may use the original's proof, so a promotion need not look every name up. A copy of a list with missing names now needs `--allow-missing`.

**Test.** `TestAnIndexThatCouldBeReadStillCanBe`.
