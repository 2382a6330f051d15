# An edit after an interrupted checkout can drop an acknowledged change

State: fixed

**Found by** a model's independent test, which asked what the random histories left out. 0.4.0 has it too.

**How it showed** A checkout wrote a file and was interrupted. Its user added a line and published, with exit 0. That brought back a line that had
been reverted meanwhile, or, if the checkout was of an older version, dropped one.

**Cause** The next command records a step as done only if the disk holds exactly its result. Any other content kept the older record, and so was sent
as a change to the older content.

**Fix** Such a path is recorded as unknown, like one of a request that the origin has forgotten. It is then a conflict unless the head agrees with the
disk.

**Test** `TestAnEditAfterAnInterruptedCheckoutDoesNotUndoARevert`, seen to fail without the fix. `TestRandomHistoriesLoseNothing` now makes such
edits. The tester's case passes.

**Cost** An edit at a path that the checkout had not reached is a conflict too, as it nearly always was. Undoing one of its steps has
[a page of its own](new-undo-after-interrupted-checkout-dropped.md).

**What failed, and wrong guesses** The model had met this, and it was put down to the model. The first fix left out a file that had replaced a folder,
which seed 73 of the model showed.

**For the changelog** An edit made after an interrupted `checkout` could undo somebody else's change to that file. It is now a conflict.
