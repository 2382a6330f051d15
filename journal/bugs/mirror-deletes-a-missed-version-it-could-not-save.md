# A mirror frees a missed version that it couldn't save

State: open

**Found by** a model that tested this release's fixes.

**How it showed.** With under twice the changes free, `--once` logged that it couldn't save them, freed the only copy and exited 0. A serving mirror let it expire, with nothing in `/status`.

**Cause.** Nothing holds the version until its tar is written.

**Fix.** None yet. To try: hold it, as after a rotation that cut it off, and list a problem.

**Test.** None yet, beyond the tester's script.

**Cost.** None.
