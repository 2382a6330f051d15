# Another runner publishes a staged file

State: fixed

**Found by** a model that tested the faults that the journal and manual record.

**How it showed** A plain publish with a new state folder made the file public.

**Cause** Only the state folder had the guard.

**Fix** The origin refuses a file that only a stage under embargo has, unless the request has `allow_staged`: see [the design](../embargo-at-origin.md).

**Test** `cmd/slipway/testdata/embargo_origin.txt`, and the case on the real programs.

**Cost** With a stage under embargo, a publish is judged only once all its changes have arrived. An edited file, or one of a dropped stage, is still guarded only in the folder that staged it.
