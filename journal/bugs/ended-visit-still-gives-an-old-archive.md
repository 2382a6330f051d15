# A visit that has ended still gives an old archive

State: fixed

**Found by** a model that compared the product's tables of file names.

**How it showed.** curl got the old release's `tool-linux-x86_64.tar.gz`, and then the new `SHA256SUMS`.

**Cause.** `_64` was taken for a version, and packages had another rule for whether a visit lasts.

**Fix.** By a model. There is one rule, and a machine's name is no version. A name that does look like a package's is trusted only for a package manager, or if it is write-once.

**Test.** `TestAFileAndItsSignatureAgreeInEitherOrder`, seen to fail without the fix, and `TestFilesAreToldApartByName`.

**Cost.** In the case's steps both files are now the old release's, since its visit hasn't had two minutes of silence.
