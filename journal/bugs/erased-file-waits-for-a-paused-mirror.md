# A read of an erased file outlasts its timeout beside a paused mirror

State: fixed

**Found by** a model that tested the clients' fixes.

**How it showed.** A file was taken down, and the order lifted. With one mirror paused, `cat` and `get` took 41 to 80 s to give the right error, despite `--timeout 4s`.

**Cause.** While a request waits on the paused mirror, the scheduler asks the others again every 2 s. Each says in a 200 reply that it lacks the object, and `silence.Transport` counts any such reply as progress. So the read's clock never runs out, and the read ends only when the paused mirror has stalled for 20 s several times.

**Fix.** A reply's first bytes count as no progress until there are more than a refusal of all its objects would take. A fetch that is cancelled returns the refusals so far. The read then asks the refusers whether they still have the version, so its error names the order as before.

**Test.** `TestAReadOfAnErasedFileEndsInTimeBesideAPausedMirror`, which was an expected failure. Its limit is now 8 s in place of 18, and it checks the error.

**Cost.** Up to 1 s past the timeout, for that question.
