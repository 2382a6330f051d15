# A state folder needs chmod

State: fixed

**Found by** a model's test of 0.5.0.

**How it showed** On a share that refuses chmod, `cat` exited 1.

**Cause** Package `durable` made each file private, set its mode afterwards, and gave up if it couldn't.

**Fix** It creates the file with its mode, and uses chmod only to undo the umask. A refusal stops only a secret that others could then read.

**Test** `TestARefusedChmodStopsOnlyASecretThatOthersCouldRead`, seen to fail without the fix.

**Cost** None.
