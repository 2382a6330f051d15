# A landing's retry is refused with a false reason

State: fixed

**Found by** a model that reviewed a change to the fault runner. 0.8.0 has it too.

**How it showed.** `publish --from-stage incoming`, with no id, was killed after it had landed. A builder added to the stage. The same command then exited 1, saying that `later versions have changed that`, though there was no later version. A refused addition was said to be in a version, where it was in a stage. One that had landed and been reverted was told to give `--allow-undo`, which didn't help.

**Cause.** One message served every request. And the dry run that asks whether a change still stands was itself taken for a rerun.

**Fix.** It names the revision that was landed or staged, and says that the stage may have grown. That dry run may undo anything.

**Not chosen.** Landing the rest. That is right for a new request, but a retry would then apply twice, and the command can't tell which it is.

**Test.** `TestALandingsRetrySaysThatItsStageHasGrown` and `TestARevertedAdditionsRetryNamesItsRevision`, each seen to fail without the fix.

**Cost.** A script that matched `these changes, as version` must match less, for an addition to a stage.
