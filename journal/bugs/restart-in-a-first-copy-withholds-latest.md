# A restart in a first copy withholds `/latest`

State: fixed

**Found by** a model that tested mirrors on 0.6.0.

**How it showed.** After a plain restart during a slow first copy, the mirror completed version 1 and gave 503 for `/latest` until it had version 2 as well.

**Cause.** A mirror in doubt wrote no mark, so each restart counted as a reboot, and raised the version to wait for.

**Fix.** The mark is written as soon as that version is known, and carries it as a second number. A first try let that outlast `--trust-own-disk`, which an existing test caught.

**Test.** `TestARestartInAFirstCopyIsNoReboot` in `internal/mirror`.

**Cost.** 0.6.0 takes such a mark for none, which is safe.
