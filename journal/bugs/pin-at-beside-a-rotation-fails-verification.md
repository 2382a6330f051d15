# `pin --at` fails verification beside a rotation

State: fixed

**Found by** a model that recorded clients under bursts and faults. 0.8.0 has it too.

**How it showed.** It exited 7, with "signed by an unknown key", from an honest origin.

**Cause.** It took the key lists with the head, and fetched none that came before the checkpoint.

**Fix.** By a model. A reader opens a checkpoint as it does any note, and fetches the list that it lacks. An export's look for the time of a recovery had the same mistake.

**Test.** `TestACheckpointIsReadThoughARotationCameAfterTheHead`, seen to fail without the fix, and the case.

**Cost.** None.
