# 31. A failed read in the mount is an empty or cut file

State: fixed

**Found by** a model's independent test of 0.4.0.

**How it showed** Restart the mirror during a copy: `cp` and rsync exit 0 with empty files, which stay empty after it is back.

**Cause** `Read` returned a result beside its error status. With splicing off, go-fuse replaces the status by the result's, which is OK. The kernel
takes a short read for the end of the file, and shrinks an inode whose attributes last a year.

**Fix** A failed read returns no result. `Read` is the only operation with such a result: go-fuse sends the status of the others as it is.

**Test** `TestAFailedReadIsAnErrorAndLeavesNoTrace`, on a real mount. Seen to fail without the fix. The case mount-failed-read-is-end-of-file passes.

**Cost** None.

**What failed, and wrong guesses** The older test of failing servers called `Read` directly and looked at its status, which was right. Only a test
through the kernel sees what the library does with it.

**For the changelog** A read that failed in the mount looked like the end of the file. Copies made through a 0.3.0 or 0.4.0 mount may hold empty or
cut files: restart the mount, and run rsync again.
