# An edit of a file that was put back replaces the landed one

State: fixed

**Found by** a model that tested the faults that the journal and manual record.

**How it showed** A file that a tree staged, put back and then edited replaces the landed one with exit 0, so the release's index entry is gone.

**Cause** Any edit of a landed path was taken to start from what the tree had staged.

**Fix** If the record has an older file there, the edit is refused until a checkout, or `--allow-staged PATH`.

**Test** `staged_put_back.txt`.

**Cost** The two kinds of edit leave the same disk, so the innocent one is refused too. Files that the stage added are spared, since there was nothing to put back.
