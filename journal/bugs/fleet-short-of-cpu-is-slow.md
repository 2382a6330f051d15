# A fleet that is short of CPU is slow

State: only slow

**Found by** a model, on the real programs.

**How it showed.** 90 mirrors on one core took 100 s or more for 8 MB of small files.

**Cause.** Waiting mirrors used up the core, and the holders got no more of it than they did.

**Fix.** [Several changes](../overload.md) helped, but it still takes one to two minutes.

**Test.** None shows what remains, since that depends on a real host's CPU.
