# A returned job lands twice under one id

State: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** A lost version came back as a stage, landed, and was reverted. Its job was run again, and published it again.

**Cause.** A returned revision has no name, and a late checkpoint's ids had no effect.

**Fix.** The state keeps the ids that a retired key's checkpoint has and this history lacks. Each is refused once a return covers its version. Until then it is free, since running the job again is the way to redo a lost version.

**Test.** `TestAJobWhoseVersionHasReturnedDoesNotLandAgain`. The case failed before, and passes.

**Cost.** Up to 100,000 more names in a snapshot. If the returned stage is dropped, the job needs a new id.
