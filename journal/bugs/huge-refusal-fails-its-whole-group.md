# A huge refusal failed its whole group

State: fixed

**Found by** a model that tested the origin's core.

**How it showed.** A narrow key's request with a 5 MB `depends` path makes other publishers' sound publishes in the same group exit 2, "entry of 5001769 bytes is over the limit".

**Cause.** A refusal quoted a path of any length, and shared a log entry with others' verdicts.

**Fix.** `describeRefusal` cuts the message and the list of conflicts to fit.

**Test.** `TestARefusalFitsInALogEntry`.

**Cost.** None.
