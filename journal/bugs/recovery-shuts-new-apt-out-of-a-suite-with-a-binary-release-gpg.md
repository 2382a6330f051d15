# A recovery shuts new apt machines out of a suite with a binary Release.gpg

State: fixed, and in no release

**Found by** a model that read [the fix for `trusted=yes`](trusting-apt-keeps-a-lost-index.md).

**How it showed.** After a recovery that lost nothing, `InRelease` gave 404, and apt refused the unarmored `Release.gpg`, which nobody had needed before.

**Cause.** That fix guessed that `Release` and `Release.gpg` serve as well as `InRelease` if all three have one time.

**Fix.** The server reads them. The texts must agree, `Release.gpg` must be in armor, and for each key of `InRelease` it must have a signature whose 16 clear bits fit `Release`. The verdict is cached by the files' hashes.

**Test.** `TestCanStandIn`, `TestAptWithoutTheKeyIsToldOfALostRelease`, and the case.

**Cost.** After a recovery a server reads three files of up to 2 MiB once for each suite. A suite that fails the check is treated as one with no `Release.gpg`.
