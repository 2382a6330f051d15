# A flat repository beneath dists is refused

State: fixed

**Found by** a model that read where the index guard starts an index's names.

**How it showed.** `dists/bookworm/Packages` lay beside its packages, and was refused since they were missing from the top.

**Cause.** Any list beneath a `dists` was taken for part of an archive.

**Fix.** That holds only in a `binary-*` or `source` folder. Any other list's names start at the archive if they lead to files from there, and else in its own folder or one above.

**Test.** `TestWhatClientsCanUseIsNotRefused` and `TestWhatTheToolsReadPasses`.
