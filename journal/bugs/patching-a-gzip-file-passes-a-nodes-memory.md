# Patching a gzip file passes a node's memory

State: fixed

**Found by** a model that tested 0.6.0.

**How it showed.** A node peaked at 1,137 MiB.

**Cause.** The files were bounded, and their tokens were not.

**Fix.** Above 192 MiB of tokens the pair is compared by its bytes. The peak is now 713 MiB.

**Test.** `TestParsingStopsAtALimitOnAllTokens`

**Cost.** Such a file travels nearly whole.
