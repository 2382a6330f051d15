# uv gets 412 for a wheel

State: fixed

**Found by** a model that tried what other mirrors' users have reported.

**How it showed.** uv reads a wheel's table of contents by a range. It got 412, and failed.

**Cause.** Any such range by an unknown tool is taken for a blind resume.

**Fix.** By a model. uv is on the list of package managers. It would notice a splice: given a wheel with four bytes changed and no hash, it failed with "Bad CRC".

**Test.** `TestUvMayReadARangeOfAWheel`, seen to fail without the fix.

**Cost.** Another unknown tool that reads a range still needs a write-once pattern.

**What failed.** On paper: answering a closed range with the whole file suits uv, but would corrupt the download of any tool that doesn't look at the status.
