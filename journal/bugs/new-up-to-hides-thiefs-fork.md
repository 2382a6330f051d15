# `recover --up-to` misses a thief's fork below that number

State: fixed (the numbers [have two contents](limit-forked-number-has-two-contents.md) unless they are given up)

**Found by** a model's independent test of the operator's tools. 0.4.0 has it.

**How it showed** A thief gave a mirror versions 3 to 7, while the origin had its own 3 to 5. `recover --up-to 5` named no fork, and the mirror went on serving the thief's 3 to 5.
From a backup older than the fork, the new head was the thief's 5 in two runs of five.

**Cause** Only a server with wanted versions above the log's was searched for a fork. And each root was taken from whichever server answered first.

**Fix** Every server that is beyond `--up-to` is searched from that number down, and asked for that root. If the head would come from a server, a fork makes `recover` refuse.

**Test** `TestUpToReportsAForkBelowIt` and `TestUpToDoesNotChooseBetweenTwoHistoriesUnasked`, both seen to fail without the fix. The tester's script passes.

**Cost** After a fork that no thief made, `--up-to` may need `--without other-history`.

**For the changelog** `recover --up-to N` reports a fork below N, and doesn't take the head from one of two histories unasked.
