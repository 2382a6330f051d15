# A failed volume is reported as "file exists"

State: fixed

**Found by** a model's independent test of this round's fixes. 0.4.0 has it too.

**How it showed** An origin node that was started on an XFS volume that had shut down said `mkdir: file exists`.

**Cause** When `stat` of the data folder failed, `durable.MkdirAll` went on to make it, and reported only that failure.

**Fix** It returns the error of `stat`.

**Test** `TestMkdirAllSaysWhyItCannotLookAtAFolder`, seen to fail without the fix. It uses a loop of symlinks, for which `stat` fails and `mkdir` says the same. No XFS volume was tried again.

**Cost** None.

**For the changelog** A data or state folder on a failed volume is reported with the volume's error.
