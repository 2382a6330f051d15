# An admin's old notes erase a file that was published again

State: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** A late checkpoint had a takedown given again after a recovery. It was lifted from another machine, and the bytes were published. A second recovery, beside the first machine's notes, erased them with no question.

**Cause.** Orders are known by file and stamp. The late order had a new stamp, so the noted one counted as another.

**Fix.** An order that the log lacks is asked about if every later order against its file has been lifted.

**Test.** `TestANotedOrderDoesNotUndoALaterLift`.

**Cost.** One more question.
