# A waiting request confirmed an embargoed hash

State: fixed

**Found by** a model that tested the faults that the journal and manual record.

**How it showed.** An origin node ends a public waiting request at once for a file under embargo, and only after the full wait for an absent one, which confirms a guessed hash.

**Cause.** The wait ended once the store had the object, public or not.

**Fix.** It goes on while the object is private.

**Test.** `TestAWaitForAnEmbargoedObjectLastsAsForAnAbsentOne`.

**Cost.** An object that turns public during a wait is sent up to 0.1 s later.
