# `revoke` succeeds unmirrored when the public URL is down

State: fixed

**Found by** a model that read how `revoke` decides on its exit code.

**How it showed.** It exited 0, though the only mirror was frozen.

**Cause.** A failure to read the origin's list counted as an empty list. Reading many key lists could use up the time too.

**Fix.** Only the origin's answer shows that no mirror is listed. The command reads the newest key list alone.

**Test.** `TestAnOriginThatCannotBeReadDoesNotCountAsHavingNoMirror`

**Cost.** `revoke` exits 6 where it can't reach the origin's public port.
