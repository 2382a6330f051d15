# A full mirror keeps a spent patch

State: fixed

**Found by** a model that tested mirrors, the store and the HTTP server on 0.6.0.

**How it showed.** A mirror whose disk limit held its version and the next stayed behind for good, also after a restart.

**Cause.** A patch is kept for other mirrors until its version expires, and the served version never does. A full mirror gave up stages and what its target didn't need, but no patch.

**Fix.** A sync that fails for want of room drops every kept patch.

**Test.** `TestAFullMirrorFreesThePatchThatLedToItsVersion` in `internal/mirror`.

**Cost.** Mirrors that follow a full one get those patches elsewhere, or fetch whole objects.
