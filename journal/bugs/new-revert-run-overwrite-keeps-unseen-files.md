# An amended revert keeps files that its command never saw

State: fixed

**Found by** a model that tested this round's code independently.

**How it showed** When `--run` made a reverted folder again, the files that it had gained stayed published.

**Cause** The new folder took the place of the deletion that stood for them.

**Fix** The request also names every difference between the head and the copy that the command was given.

**Test** `TestAnAmendedRevertPublishesWhatItsCommandLeft`. Seen to fail without the fix. The tester's script passes.

**Cost** None.

**For the changelog** `revert --overwrite --run` publishes exactly what its command left.
