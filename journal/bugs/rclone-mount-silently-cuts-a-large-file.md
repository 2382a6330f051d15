# rclone mount cuts a large file in silence

State: fixed, and in no release

**Found by** a model that read [the fix for `rclone copy`](rclone-cant-download-a-large-file-at-the-redirector.md), half an hour after it landed.

**How it showed.** From a mounted 300 MiB file, `cp` exited 0 with 128 MiB, and `tar` with none. Before, each had failed.

**Cause.** With no length, the mount took a refused range for the file's end.

**Fix.** That fix is undone, since a refusal is better than a wrong file. I had thought that a mount would fail as before, and hadn't tried it.

**Test.** The case. No code is left to test.
