# apt without the key keeps a lost index of a suite that was signed again

State: fixed, and in no release

**Found by** a model that read [the first fix](trusting-apt-keeps-a-lost-index.md).

**How it showed.** The last surviving version had only signed the same `Release` again. apt got 200 for `InRelease`, ignored it, and kept the lost index.

**Cause.** The same guess as in [the opposite bug](recovery-shuts-new-apt-out-of-a-suite-with-a-binary-release-gpg.md): the three files' times differed.

**Fix.** The same. Only `Release`'s own time now says whether the suite is from before the recovery.

**Test.** `TestAptWithoutTheKeyIsToldOfALostRelease`, and the case.
