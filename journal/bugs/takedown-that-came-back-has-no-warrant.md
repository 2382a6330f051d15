# A takedown that came back has no warrant

State: fixed

**Found by** a model that followed up a lead from reading the warrants.

**How it showed.** An order that a mirror had brought back was undone by the next recovery.

**Cause.** A warrant signs its order's number and stamp, and the order was given again under new ones. `recover` renumbers orders too.

**Fix.** The checkpoint keeps the order as it was signed beside such a warrant, in section `p`. To sign less would have voided every warrant that exists.

**Test.** `TestATakedownThatCameBackOutlastsTheNextRecoveryOnAnotherMirror`

**Cost.** About 110 bytes and the reason, for each such order. A mirror of 0.8.0 doesn't go on refusing such a file by itself.
