# A pip whose build needs a large wheel is mixed

State: fixed, if no proxy is between

**Found by** a model that read [the fix for builds](pip-that-builds-source-packages-is-mixed.md). 0.8.0 has it.

**Cause.** A build's child was known only until its first silence of 3 s, such as a large tool's download.

**Fix.** By a model. It is now known for as long as pip asks on connections that it already has.

**Test.** `TestPipsBuildThatTakesLongOverAToolKeepsItsVersion`, seen to fail without the fix, and the case.

**Cost.** None.
