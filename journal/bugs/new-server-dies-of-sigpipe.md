# A server dies when the reader of its log ends

State: fixed

**Found by** a model's independent test in this round. 0.4.0 has it too.

**How it showed** A mirror or origin node whose output went to a pipe exited with 141 at the first log line after the reader had gone.

**Cause** Go ends a program whose standard output or error is a broken pipe, unless SIGPIPE is ignored.

**Fix** `origin`, `mirror` and `mount` ignore it.

**Test** `TestAServerOutlivesTheReaderOfItsLog`, seen to fail without the fix. The tester's script passes.

**Cost** The log's lines are lost until a restart.

**For the changelog** Servers no longer die when the program that reads their log ends.
