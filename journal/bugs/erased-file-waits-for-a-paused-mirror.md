# A read of an erased file outlasts its timeout beside a paused mirror

State: open

**Found by** a model that tested the clients' fixes.

**How it showed.** A file was taken down, and the order lifted. With one mirror paused, `cat` and `get` took 41 to 80 s to give the right error, despite `--timeout 4s`.

**Cause.** While a request waits on the paused mirror, the scheduler asks the others again every 2 s. Each says in a 200 reply that it lacks the object, and `silence.Transport` counts any such reply as progress. So the read's clock never runs out, and the read ends only when the paused mirror has stalled for 20 s several times.

**Fix.** None was tried, since every read depends on that clock. To try: count no bytes of a refusal as progress, as the scheduler already does, and keep the refusals in the timeout's error so that the order is still named.

**Test.** `TestKnownAReadOfAnErasedFileEndsInTimeBesideAPausedMirror`, expected to fail.

**Cost.** None.
