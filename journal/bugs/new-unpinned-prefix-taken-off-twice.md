# An unpinned URL gives another file if a folder is named like the public prefix

State: fixed

**Found by** a model's independent test in this round. 0.4.0 has it too.

**How it showed** Behind nginx at `/harborline`, with `--unpinned /=/`, the URL of `harborline/README` gave the top `README`.

**Cause** The server took the prefix off in case the proxy didn't. Here the proxy had. The two kinds of proxy send the same request for different files.

**Fix** The settings alone decide what a URL means. An alias that spells the prefix out, as `/harborline=harborline` or `/harborline=/`, is matched as the request arrives.
Without one, a path that has an alias both with and without the prefix gets 409, which names those two settings.

**Test** `TestAnUnpinnedURLWithTwoMeaningsIsRefused` and `TestAnAliasThatSpellsThePrefixOutSaysWhatItMeans`, seen to fail without the fix.
The tester's script gets the refusal, and passes once it adds the alias that the refusal names.

**Cost** A mirror with `/=/` and a prefix, whose proxy leaves the prefix on, refuses its unpinned URLs until the alias is written `/PREFIX=/`. That works on 0.4.0 too, so it can be done before the upgrade.
Below an alias that spells the prefix out, no other alias is matched without the prefix.

**What failed, and wrong guesses** The first fix refused only if both files existed. A file that the folder lacked still gave its namesake.
Refusing only if the folder exists would do the same on a mirror that is behind, and would let a publish turn a working mirror's URLs off.

**For the changelog** An unpinned URL could give the wrong file if a folder was named like the server's public prefix. If you use `--unpinned /=/` under a prefix that your proxy leaves on, write `/PREFIX=/` before you upgrade.
