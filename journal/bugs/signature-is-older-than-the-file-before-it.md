# A signature is older than the file before it

State: fixed

**Found by** a model that read how the redirector tells files apart.

**How it showed.** curl got an image of version 2, and then its signature of version 1.

**Cause.** A lone file came from the newest version and left the visit where it was, while a signature came from the visit.

**Fix.** By a model. Both come from the visit. A download keeps a later signature on its version, and a signature or list of hashes a later download. Downloads don't hold each other back, and a file that only the newest version has moves the visit. curl's and wget's downloads have a visit apart from their repositories' indexes.

**Test.** `TestAFileAndItsSignatureAgreeInEitherOrder`, seen to fail without the fix, and `TestDownloadsAloneAreAlwaysTheNewest`.

**Cost.** A lone file now takes a round of the peers' agreement. After a changed signature, a download can be stale until two minutes of silence. At first a visit [forgot all but four downloads](five-downloads-then-their-sums-disagree.md).
