# 59. A publisher lands a false SHA-256

State: fixed

**Found by** a model's independent test of 0.4.0.

**How it showed** A publisher held to one prefix landed a file whose entry bore another file's SHA-256. The shipped nginx cache keys on that, and gave the
publisher's bytes for the other path.

**Cause** `prepare` dropped the file check's error when the verdict was a taken-down refusal. If the head or the orders then moved, `commit` decided afresh
without a check, and that verdict could be a version.

**Fix** A refusal is never decided again. It was right at a moment during the call, so `refresh` only gives it the present head. Every other verdict has passed
the check.

**Test** `TestAFalseHashNeverLandsThoughItsRefusalGoesStale`, seen to fail without the fix. The case false-hash-poisons-cache passes.

**Cost** None. A conflict that another publish removes while the call waits its turn is now still reported.

**For the changelog** A publisher could land a file with a false SHA-256 once any takedown existed, and so poison a cache that keys on the ETag. If you distrust
a publisher, compare its files with `ls --json`, and empty such caches.
