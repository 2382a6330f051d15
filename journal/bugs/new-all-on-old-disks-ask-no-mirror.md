# A cluster that starts whole on old disks asks no mirror

State: fixed

**Found by** a model's independent test of the mirrors' check of [bug 3](003-old-folder-keeps-its-mark.md). 0.4.0 has it too.

**How it showed** After a power cut, all three nodes were started without `recover` on backups, or one of them on an empty disk. Version 2 was acknowledged a second time, though a listed mirror was up with version 3.

**Cause** A leader asked its mirrors only while a member was absent. One that every voter elects, all unproven, knows no more than that.

**Fix** A leader also asks during the first 90 s after it was proven: before it takes a change, and once more a minute later. This is a last guard behind `recover`, and misses a mirror that [doesn't answer in time](new-survey-misses-distant-mirror.md).

**Test** `TestAClusterOnOldDisksAsksItsMirrorsBeforeItSigns`, seen to fail without the fix. The tester's script passes, also with the empty disk.

**Cost** A node that takes the lead so soon after its start needs up to half a second more if a mirror is silent.

**For the changelog** Covered by that of bug 25: an origin that was started on backups stops publishing if a mirror has a later version.
