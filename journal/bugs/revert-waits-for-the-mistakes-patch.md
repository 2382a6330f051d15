# A revert waits for the mistake's patch

State: fixed

**Found by** a model that tested mirrors, the store and the HTTP server on 0.6.0.

**How it showed.** A slow mirror moved on to a revert that needed no content, and served it only after 150 s.

**Cause.** While a patch was coming, the sync put off whatever it might rebuild, even what the store had, and then always waited for it.

**Fix.** Only files that the store lacks are put off, and a sync whose tree is whole ends at once. A first try still put off folders, and changed nothing.

**Test.** `TestARevertDoesNotWaitForTheMistakesPatch` in `internal/mirror`.

**Cost.** None. The patch is still fetched for other mirrors, until its time is up.
