# A refusal names staged paths outside the grant

State: fixed

**Found by** a model that tested stages independently, before their release.

**How it showed** With a key held to `mine`, `publish --stage security --copy pool=mine --dry-run` was a conflict that listed each package with a fix under embargo.
A listed deletion with a stray space was answered "did it mean", for a path that only the stage had.

**Cause** A publish to a stage is judged on the head with all of the stage's changes. Those two rules read paths that the request doesn't change, so the grant never saw them.

**Fix** In a stage, they pass over the paths that the key may not read. Hiding only the names would still have confirmed a guess.

**Test** `TestARefusalTellsNothingOfAStageOutsideTheGrant`, seen to fail without the fix.

**Cost** Such a source is copied as `--base` has it, even if it has changed since. The rules that follow symlinks still see the whole stage,
so a publisher who points one at a path that it has guessed may learn whether that is staged. This was read in the code, not tried.
