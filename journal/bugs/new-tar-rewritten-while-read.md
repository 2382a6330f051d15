# A tar that is written again during its publish gives a torn file

State: fixed

**Found by** a model that tested this round's code independently. 0.4.0 has it too.

**How it showed** The next build wrote `out.tar` while a publish was still uploading it. That exited 0, with a package made of both tars' bytes, and every hash of Slipway's own was right.

**Cause** A tar in a file is read in place, more than once and out of order, and nothing looked at the file again.

**Fix** Its fingerprint is taken first, and compared after the last read. If it has moved, the tar is read again, and refused unless that gives the same changes. So renaming,
removing or touching the file fails nothing, as in a tree.

**Test** `TestATarThatIsRewrittenWhileItIsReadIsRefused`, seen to fail without the fix, and `TestATarThatIsTouchedAndRemovedWhileItIsReadIsPublished`. The tester's script passes.

**Cost** A tar that has just been written waits out the file system's tick: up to 15 ms, or 2 s where times are whole seconds. One that is touched meanwhile is read again.

**For the changelog** An uncompressed tar that was written again while `publish --tar` read it could be published with corrupt files. It is now refused. If two jobs may have shared one name, check their packages.
