# A standby that was once served stays full for good under `--once`

State: fixed

**Found by** a model's independent test in this round. 0.4.0 has it too.

**How it showed** A served version filled the disk. Every later run with `--once` exited 1, through twelve retentions of running time.

**Cause** A run that failed counted no time towards retention, so the version never expired.

**Fix** A failed sync counts its time. Short runs still take months to add up to 48 hours, since a mirror trusts no clock while it is stopped. So the error names the version and the way on: serve for a retention, or start on an empty folder.

**Test** `TestRunsThatFailCountTowardsAServedVersionsRetention`, seen to fail without the fix. The tester's script passes.

**Cost** None.

**For the changelog** `mirror --once` counts failed runs towards retention, and says when a version that was served holds the room.
