# Local users could read stages during a backup

State: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** If the backup's folder was made by mkdir or is a volume's top, any local user can read embargoed stages in partial-*/ during each run, and after a killed one.

**Cause.** The work folder had the default mode.

**Fix.** It is made with mode 700, and one that a killed run left is closed at the next.

**Test.** `TestARunsWorkFolderIsClosedToOtherUsers`.

**Cost.** None.
