# A passing read error loses a missed version

State: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** A mirror couldn't read a sector for some seconds. The origin left the file out, and told it that all was taken.

**Cause.** The reply ignored what was left out.

**Fix.** Only a whole return is confirmed. Until then the origin asks again every 15 s and lists a problem, and after ten minutes the mirror writes its tar. Old nodes are asked again too.

**Test.** `TestAFileThatAMirrorCouldNotReadReturnsOnceItCan`

**Cost.** None.
