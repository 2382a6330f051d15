# A full export missed a takedown after a rotation

State: fixed

**Found by** a model that tested exports, caches, CDNs, the redirector and offline mirrors.

**How it showed.** With its disk full (state on it), `export --follow` goes on serving a file that is taken down after a `rotate`.

**Cause.** A client dropped a key list that it couldn't save.

**Fix.** It keeps the list in memory, and saves it before any root.

**Test.** `TestATakedownUnderANewKeyIsObeyedThoughTheKeyCannotBeSaved`.

**Cost.** None.
