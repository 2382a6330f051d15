# A read whose servers freeze in mid-transfer ignores `--timeout`

State: open (the read fails rightly, but late)

**Found by** a model's independent test in this round. 0.4.0 has it too.

**How it showed** The only named mirror froze during `cat --timeout 3s`, which exited 6 after 68 s without a byte.

**Cause** `--timeout` bounds only the search for a server. A request may be silent for 20 s, a search takes 8 s, and a read makes several such rounds with no deadline across them.

**Fix** None was tried. To shorten a request's 20 s would fail reads on slow links, where one request is silent while others move.
A deadline across the rounds must leave out the time in which the reader's own output is blocked, and cover lookups and read-ahead too. Until then, `timeout(1)` or a context bounds a read.

**Test** `TestKnownAReadFromAFrozenMirrorEndsAtItsTimeout`, an expected failure.

**Cost** None.
