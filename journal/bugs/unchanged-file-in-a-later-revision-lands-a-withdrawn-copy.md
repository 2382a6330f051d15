# An unchanged file in a later revision lands a withdrawn copy

State: fixed

**Found by** a model that read the origin's core, from a lead.

**How it showed.** A signer staged a promoted folder again, with one more file. A package was then withdrawn from its source, and still landed.

**Cause.** A copy's condition ended with any later step that named its destination.

**Fix.** It ends with a step that changes the destination, or with a later copy to it.

**Test.** `staged_conditions_outlast.txt`, which fails on 0.8.0. The case failed before, and passes.

**Cost.** A landing keeps a hash of each copy's destination.
