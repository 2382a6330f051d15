# An unpinned URL gives another file if a folder is named like the public prefix

State: partly fixed (such a URL is refused, and one for a file that the folder lacks can still give its namesake)

**Found by** a model's independent test in this round. 0.4.0 has it too.

**How it showed** Behind nginx at `/harborline`, with `--unpinned /=/`, the URL of `harborline/README` gave the top `README`.

**Cause** The server takes the prefix off in case the proxy didn't. Here the proxy had.

**Fix** If the path also exists with the prefix left on, the answer is 409, with the way on: an alias that is neither `/` nor the prefix.

**What remains** A proxy that takes the prefix off and one that leaves it on send the same request for different files, so no rule is right for both without a new setting.
If the folder has no such file, the request is taken to have its prefix, as it must be behind the second kind.

**Test** `TestAnUnpinnedURLWithTwoMeaningsIsRefused`, seen to fail without the fix. The tester's script now gets the refusal, and so still fails. `TestKnownAFolderNamedLikeThePrefixIsServedUnpinned` shows that.

**Cost** Behind a proxy that leaves the prefix on, a file that has a namesake in such a folder is refused too, where it was right.

**For the changelog** An unpinned URL could give the wrong file if a folder was named like the server's public prefix. It now gives 409.
