# 93. A piped publish fails when the leader dies

State: fixed

**Found by** the project's own journal or manual, and reproduced by a model on 0.4.0.

**How it showed** A pipe of 150 MB exited 6 with two of three nodes up.

**Cause** Only a pipe's first 64 MiB were kept for a second reading.

**Fix** A pipe is copied to an unnamed file in the state folder.

**Test** `TestALongPipeIsSentAgainToANewLeader`, in place of `TestAPipeReplaysUpToALimit`. Seen to fail without the fix. The cases pipe-fails-after-pause and
pipe-fails-when-leader-dies pass.

**Cost** Room for the tar in the state folder.

**For the changelog** A piped tar of any size survives a change of leader. The state folder needs room for it.
