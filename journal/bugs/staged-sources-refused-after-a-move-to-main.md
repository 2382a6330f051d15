# A staged Sources is refused after a move to main

State: fixed

**Found by** a model that tested the latest fixes.

**How it showed.** A source package moved from contrib to main, and a whole landing exited 3.

**Cause.** Sources was searched by last names, so main's file passed for contrib's deleted one.

**Fix.** Each name is joined to its stanza's `Directory`.

**Test.** `named_moved_source.txt`, seen to fail without the fix.

**Cost.** None.
