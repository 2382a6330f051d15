# A builder's third run undoes a revert

State: fixed

**Found by** a model that tested the core under load.

**How it showed.** A staging job with no id landed, ran again to no effect, was reverted, and ran once more. The next landing brought its package back.

**Cause.** The guard looked at the newest request with that digest, and a revision that changed nothing counted as one.

**Fix.** It looks past those.

**Test.** `builder_rerun_twice.txt`.

**Cost.** None.
