# pacman's third try mixes in a lost version

State: fixed

**Found by** a model that checked recorded histories against the promises.

**How it showed.** A recovery gave a version up in mid-update. Two redirectors gave 410 for the second database, and the third gave the recovered one.

**Cause.** Only one retry was allowed for, so the third request began a new visit.

**Fix.** By a model. A visit leaves a lost version only when nothing that it was given there is left: each file has been asked for again, or refused for two minutes.

**Test.** `TestALostVersionIsRefusedHoweverOftenItIsTried`, seen to fail without the fix, and `TestALostVersionFailsASlowCommandButNotEveryLaterOne`.

**Cost.** At first [a dnf that polled failed for two minutes](dnf-that-polls-keeps-a-lost-version.md).
