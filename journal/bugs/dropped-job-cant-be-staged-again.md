# An interrupted job can't be staged again after a drop

State: fixed

**Found by** a model that tested stages and the other tools of release engineers.

**How it showed** An interrupted `--stage --id` job whose stage was dropped exits 1 at every rerun, and falsely says that it was "already published, as version 1".

**Cause** Its receipt kept a staged outcome for good.

**Fix** The rerun asks the origin again.

**Test** `TestAnInterruptedJobIsStagedAgainAfterADrop`.

**Cost** One call.
