# A mirror never syncs from a source that allows two connections

State: fixed

**Found by** a model that tested the fixes to mirrors' witnesses. 0.8.0 has it too.

**How it showed.** A mirror's one `--source` was behind nginx with `limit_conn 2`, which the manual allows. Every fetch got 503.

**Cause.** The watch and the stream of offers held both connections. The rule for that moves the watch to another source, and there was none.

**Fix.** When a mirror's only source turns a request away while its stream of offers is open, the stream closes for 20 s. The watch brings the same news. We didn't close it for good, since its reopening is what tells the mirror at once that a source is back. Nor do we wait for the scheduler to call the source busy: checkpoints and watermarks need a connection too.

**Test.** `TestAMirrorFollowsItsOnlySourceOverTwoConnections` in `internal/mirror`.

**Cost.** Behind such a limit, a version's first requests are refused and repeated.
