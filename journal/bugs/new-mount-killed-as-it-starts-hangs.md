# A mount that is killed as it starts never ends

State: fixed

**Found by** a model, when a tester's case hung while its fix was being checked. 0.4.0 makes the same call.

**How it showed** One thread stayed in `request_wait_answer` after SIGKILL, and kept `/dev/fuse` open. The window is about a millisecond.

**Cause** go-fuse's `WaitMount` opens a file in the new mount, to turn polling off for programs that read their own mount. As in [bug
80](080-killed-mount-hangs.md), nobody answers after the kill.

**Fix** On Linux the mount is up when `NewServer` returns, so only tests, which do read their own mount, call `WaitMount`.

**Test** `TestAMountOpensNothingInItself`, which traces the program's opens. Seen to fail without the fix. The hang itself was seen once.

**Cost** None.
