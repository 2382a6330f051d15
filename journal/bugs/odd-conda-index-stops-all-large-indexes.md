# An odd conda index stops all large indexes

State: fixed

**Found by** a model that read how the index guard is cancelled.

**How it showed.** Four files with one long string of escaped quotes kept every parser busy, long after their key was revoked. Another key's index had not landed after 20 s.

**Cause.** The JSON reader searched the whole string again at each quote. Parsers looked at their context only between chunks, and were shared by request, not by key.

**Fix.** Each piece of a string is searched once. Every read of unpacked text looks at the context, and no key can hold all of the budget.

**Test.** `TestAStringOfManyEscapesIsReadOnce`, `TestAReadingEndsWithItsContext` and `TestOneKeyCannotTakeWhatAnotherNeeds`.
