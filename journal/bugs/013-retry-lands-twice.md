# 13. A retry lands twice

State: fixed

**Found by** a model's independent test of 0.4.0.

**How it showed** A reverted change landed again when a sync was retried after a publish in an excluded folder, or under a new key. The manual's revert line, run
again, reverted its own revert.

**Cause** The receipt's digest covered the excluded entries. A request was settled in the new key's own space. The line worked its number out afresh.

**Fix** The digest leaves kept entries out; 0.4.0's is still recognised. A saved request names its publisher, and under another key its outcome counts as unknown.
Reverting the version that an interrupted revert made needs an `--id`, and the manual takes the number once.

**Test** `TestASyncIsKnownAgainThoughExcludedPathsHaveChanged`, `TestARetryWithAnotherKeyDoesNotLandAgain` and `TestRevertingTheHeadAgainDoesNotUndoTheRevert`. Each
was seen to fail without the fix. The cases retry-lands-twice and revert-recipe-run-again pass.

**Cost** New fields in saved requests, which 0.4.0 ignores. A request that 0.4.0 saved names no publisher, and is taken for the present key's.

**For the changelog** Three kinds of retry could apply a change twice. Finish any publish that 0.4.0 left with exit 8 before changing its key.
