# A mirror's tar outlasts a takedown

State: open

**Found by** a model that tested this release's fixes.

**How it showed.** The mirror counted as having complied, with the file still in its `dropped-N-ID.tar`.

**Cause.** Nothing knows of the tar once it is written.

**Fix.** None yet. To try: list it as a problem, and in the report, until it is deleted.

**Test.** None yet, beyond the tester's script.

**Cost.** None.
