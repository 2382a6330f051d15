# 109. A state folder that fills after the save gives exit 8

State: fixed, but for copy-on-write file systems and a folder with no room for a reserve

**Found by** a model's test of 0.4.0, with no case.

**How it showed** The manual promises a warning and exit 0.

**Cause** A version is reported only once the floor has reached it, and that takes a new file.

**First fix** The state folder kept a reserve of 64 KiB, which was deleted to make room for that file. Another writer could take the room first.

**Fix** The root is written into the reserve in place, which is then renamed, so nothing is freed until the floor is safe. A copy-on-write file system may refuse that write, and the reserve is then deleted as before.
One reserve serves one publish, and a folder that is too full for it to begin with has none; refusing there would stop an urgent revert that can still land. Those still exit 8, which asks for the command to be run again, and that reports the version.

**Test** `TestAStateFolderThatFillsAfterTheSaveFailsNoPublish` and `TestAFullStateFoldersReserveIsNeverGivenUp`. The second holds the reserve open, so that deleting it frees nothing. It replaces an expected failure that deleted the reserve itself, which no other writer does. `TestKnownAStateFolderWithNoRoomForAReserveFailsNoPublish` shows what remains.

**Cost** 64 KiB, and two syncs when it is made.

**For the changelog** A state folder that fills while a version is saved no longer makes the outcome unknown.
