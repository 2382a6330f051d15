# A resume of a write-once file got 412 just after a cut

State: fixed

**Found by** a model that checked recorded histories against the promises.

**How it showed.** For a moment after a peer's link came back, `curl -C -` got 412, which it never retries.

**Cause.** The peers raised its version at once, and the checkpoint came later. Not knowing counted as a no.

**Fix.** A blind resume waits 3 s for the checkpoint, and then gets 503, as it does when the manifest can't be read.

**Test.** `TestAResumeWaitsForItsVersionsCheckpoint`, seen to fail without the fix. `TestOnlyAWriteOncePathIsResumedBlindly` expected 412 from a repository with no checkpoint at all, and now has one with another pattern.

**Cost.** None.
