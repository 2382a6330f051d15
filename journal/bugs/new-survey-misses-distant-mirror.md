# A cluster on backups can't hear a mirror that is over 250 ms away

State: fixed

**Found by** a model's independent test of the fix for [new-all-on-old-disks-ask-no-mirror](new-all-on-old-disks-ask-no-mirror.md). 0.4.0 asks no mirror at all.

**How it showed** Three nodes were started on backups. The only mirror with version 2 was 300 ms away, and not checking in. The next publish was acknowledged as version 2.

**Cause** Every survey by a leader with peers had the half second that was meant to keep a change of leader quick, even after a whole restart, and even when nobody was waiting.

**Fix** A leader that has just been proven, with every member present, gives the mirrors 2 s. Every leader then asks again at once, in the background, and that and the later surveys have 3 s.

A leader that misses a member still holds its first change for only half a second, since a silent mirror would otherwise push a failover towards the 5 s in which publishing must resume.
A distant mirror then stops it a moment later, which may be after a number was used again. That is part of [bug 3](003-old-folder-keeps-its-mark.md).

**Test** `TestAClusterOnOldDisksWaitsForADistantMirror` and `TestALeaderThatMissesAMemberSoonHearsADistantMirror`, seen to fail without the fix. The tester's script passes.

**Cost** After a restart of the whole cluster, publishing resumes up to 2 s later if a mirror is silent.

**For the changelog** Covered by that of bug 25.
