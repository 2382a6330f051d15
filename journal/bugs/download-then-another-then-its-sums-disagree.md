# A download, another, and then its sums disagree

State: fixed

**Found by** a model that read the new rules for visits, before they were released.

**How it showed.** curl fetched an image, an unchanged `README` and `SHA256SUMS`, across a publish. The image failed the check.

**Cause.** Any download moved the visit past other downloads.

**Fix.** By a model. Only one that has changed does.

**Test.** `TestAFileAndItsSignatureAgreeInEitherOrder`.

**Cost.** A second download that has changed still moves it, since downloads alone are promised to be the newest.
