# A delayed `stage open` undoes a close

State: fixed

**Found by** a model that read the origin's core.

**How it showed.** A copy of the request arrived after `stage close`, and the embargo ended.

**Cause.** The call had only a name and a flag.

**Fix.** The state counts the marks, and a call carries the count that its command began with. A close that changes nothing counts too, since the open may have yet to arrive.

**Test.** `TestADelayedMarkUndoesNoLaterOne`. The case failed before, and passes.

**Cost.** One more round trip. A command of 0.8.0 carries no count, and is taken as before.
