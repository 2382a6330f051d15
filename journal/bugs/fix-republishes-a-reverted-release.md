# A fix publishes a release that was reverted during its upload

State: fixed

**Found by** a model that tested stages and the other tools of release engineers.

**How it showed** If a landed release is reverted while a fix from the same folder is uploading, the fix exits 0 and publishes the whole reverted release again.

**Cause** Landed changes were sent again from the record's old content, and the head was seen to have them only before the upload.

**Fix** They are sent as expecting their own content, so the origin finds the revert as a conflict.

**Test** `TestAFixDoesNotRepublishALandingThatIsRevertedMeanwhile`.

**Cost** The fix is refused. Leaving those paths out would let it land, but without the files that its index may name.
