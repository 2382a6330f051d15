# A landing from a working copy ignores --overwrite

State: fixed

**Found by** a model that tested stages and the other tools of release engineers.

**How it showed.** It exited 3 on a staged conflict each time, and advised `--overwrite`.

**Cause.** A working copy turns its overwrite into a base, which a stage's changes ignore.

**Fix.** The intent has `overwrite_staged`.

**Test.** `TestAWorkingCopyLandsAStageWithOverwrite`.

**Cost.** A field of the request.
