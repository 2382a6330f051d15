# A small publish blocks the log as a disk fills

State: fixed

**Found by** a model that tested 0.6.0.

**How it showed.** Nothing expired, and `revoke` exited 6.

**Cause.** Its entry went ahead of its objects on the strength of 4 MiB free.

**Fix.** That now needs 512 MiB on a majority. A disk that loses all of that within 250 ms can still do it; only a commit in two steps would end that, and [bug 77](077-unfetchable-entry-blocks-log.md).

**Test.** `TestASmallPublishDoesNotBlockTheLogAsADiskFills`

**Cost.** A round trip more on nearly full disks.
