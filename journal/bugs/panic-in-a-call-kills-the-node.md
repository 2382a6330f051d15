# A panic in one call kills the node, and leaves no trace of its cause

State: fixed

**Found by** a model that read a failed run of the tests.

**How it showed.** A nil pointer in `bufio`, under `startKeepAlives`.

**Cause.** net/http recovered from a handler's panic, and logged it at the debug level. The call's keep-alives went on, and wrote to the finished reply.

**Fix.** They stop however the call ends, and the panic is logged as an error.

**Test.** `TestAPanicEndsOnlyItsCall`.

**Cost.** None.
