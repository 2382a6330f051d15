# A test finds its own port still taken

State: fixed

**Found by** CI, once.

**How it showed.** `TestANewConnectionFromTheSamePortGetsTheNewestVersion` couldn't bind its port.

**Cause.** Inferred, and not reproduced: another test forked while the socket was open, and the child held it until its exec.

**Fix.** The test keeps other tests from forking while it uses the port. No assertion changed.

**Test.** The same.

**Cost.** None.
