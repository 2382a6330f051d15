# pacman's third try mixes in a lost version

State: fixed

**Found by** a model that checked recorded histories against the promises.

**How it showed.** A recovery gave a version up in mid-update. Two redirectors gave 410 for the second database, and the third gave the recovered one.

**Cause.** Only one retry was allowed for, so the third request began a new visit.

**Fix.** By a model. A visit leaves a lost version only when nothing that it was given there is left: each file has been asked for again, or refused for two minutes.

**Test.** `TestALostVersionIsRefusedHoweverOftenItIsTried`, seen to fail without the fix, and `TestALostVersionFailsASlowCommandButNotEveryLaterOne`.

**Cost.** dnf 4 or a serial pacman that ran within two minutes before the loss fails one command with 410.
