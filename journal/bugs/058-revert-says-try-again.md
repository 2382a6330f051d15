# 58. A revert that can never work says "try again"

State: fixed

**Found by** a model's independent test of 0.4.0.

**How it showed** A revert exited 6 if only a mirror still had its target, or if a lifted takedown had erased a file.

**Cause** The origin's missing objects were taken for a lost upload.

**Fix** The publisher asks the origin whether it has the version, and exits 5. The origin refuses to restore erased bytes, by name, with exit 9.

**Test** `TestARevertToWhatOnlyAMirrorHasIsExpired`, against a stand-in for the origin, and `undone.txt`. Both were seen to fail without the fix, the script at an
earlier step. The cases revert-missing-objects-exit-6 and revert-after-lift-says-unavailable pass.

**Cost** Two more calls in a revert that the publisher works out.

**For the changelog** A revert to an expired version exits 5, and one that needs erased bytes exits 9.
