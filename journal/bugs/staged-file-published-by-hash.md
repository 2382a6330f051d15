# A publisher who knows its hashes can publish a file under embargo

State: fixed

**Found by** the model that built stages.

**How it showed** A key held to `mine` named the hashes of a file staged elsewhere. The origin said that it had the objects, and published them under `mine`. A patch could copy from them too.

**Cause** Any object in the store counted as uploaded.

**Fix** To a key with prefixes, an object is absent unless it is public, that key has sent it, or it may read it in a stage. [The embargo](../embargo.md#publishers-who-know-the-hashes) has the options.

**Test** `TestAHashIsNotEnoughToPublishWhatIsUnderEmbargo` and `TestAPatchCannotCopyWhatIsUnderEmbargo`, seen to fail without the fix.

**Cost** Such a key sends again what a restarted leader had of its upload, and private bytes that another key has sent.
