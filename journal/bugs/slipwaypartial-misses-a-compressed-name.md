# .slipwaypartial misses a compressed name

State: fixed

**Found by** a model that read how the index guard matches .slipwaypartial.

**How it showed.** `Contents-*.gz` didn't excuse a missing `Contents-i386.gz`, and the refusal named a file that the `Release` didn't.

**Cause.** Patterns were matched only against the name without its extension.

**Fix.** Any form that the `Release` lists will do, and the refusal names one of those.

**Test.** `TestWhatClientsCanUseIsNotRefused`.
