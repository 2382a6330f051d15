# Each publish reads every repository

State: fixed

**Found by** a model that pushed the origin's check of indexes past its limits.

**How it showed.** With 80,000 small repositories one update took 25 s, and the leader 1.3 GB.

**Cause.** A change to any index laid all of them out again, and sixteen such layouts were kept. Past 65,536 index files their summaries were read again too.

**Fix.** The catalog is a pair of copy-on-write trees that a change edits. Indexes are filed by where their names lead, so a change meets only those. [The design](../index-check.md) has the figures.

**Test.** `TestWorkDoesNotFollowTheNumberOfRepositories`.

After that the case still failed once, with 240 ms for the other file. A profile showed the patch maker, which spent seconds after the import comparing each tiny new file with a neighbour's.
It now seeks no counterpart for a new file under 512 bytes (`TestATinyNewFileGetsNoCounterpart`), so such a file is always sent whole.
