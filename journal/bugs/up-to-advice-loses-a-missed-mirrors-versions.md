# Following the advice of `recover` lost a missed mirror's versions

State: fixed

**Found by** the lab's drill `missed-mirror`, in its first run. A model wrote the drill.

**How it showed.** The mirrors in reach had heard of version 22, and none had it. `recover` advised `--up-to 21`. A mirror that was cut off had 22 and 23, both acknowledged. When it came back it offered neither, and wrote no tar.

**Cause.** Any `--up-to` counted as the admin's word that the later versions are unwanted. The manual said so, but here `recover` had left no other way on.

**Fix.** They stay wanted if a later version was heard of, and no server, backup or log had one. To return them after every `--up-to` was weighed: keyless mirrors would then write tars of versions that the admin had meant to discard.
A version that a server offers, and then can't give whole, still counts as turned down.

**Test.** `TestAVersionThatWasGivenUpForWantOfACopyMayReturn`, and the drill, which failed without the fix.

**Cost.** None.
