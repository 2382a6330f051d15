# A mirror whose lanes are new reads a version twice

State: fixed

**Found by** a model that repeated old tests in search of flakes. `TestABadRelayIsRoutedAround/trickles` failed in 6 runs of 102.

**How it showed.** A leaf read 4.3 to 4.8 MB for a version of 2.1 MB. Its answers were right.

**Cause.** A sync waits for a push only if some lanes are over 0.3 s old, since a mirror that has just started has probably missed it. But lanes are also new after every change of plan,
as when a relay that trickles is dropped. A sealed bundle was then already arriving, with its key 4 ms behind. The sync didn't wait for the key, and asked for all the objects.

**Fix.** The sync also waits if that version's bundle has begun to arrive.

**Test.** `TestAKeyIsAwaitedOnNewLanesOnceItsBundleHasBegun`, seen to fail without the fix. The old test is unchanged, and passed 173 of 173.

**Cost.** If that key never comes, a mirror with new lanes waits for it as long as any other does.

**What is left.** On new lanes, a version that is announced before any note of its bundle has come is still asked for. No run showed that.

**A wrong guess.** We first blamed that day's changes to the push, and began to bisect them. The commit before them failed too.
