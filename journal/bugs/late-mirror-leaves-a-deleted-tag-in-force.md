# A tag's deletion that only a late mirror knows of is undone

State: open

**Found by** a model that tested the operator's tools.

**How it showed.** A tag was deleted after the last backup, and `recover` ran without the one mirror that had heard. When that returned, the tag stayed.

**Cause.** `lateTags` passes over a tag whose version agrees.

**Fix.** None yet. To obey would let whoever has the retired key free every tagged release. To try: withhold the name and keep the version until the admin decides, as for a late takedown.

**Test.** `TestKnownALateCheckpointDeletesATag`, expected to fail.

**Cost.** None.
