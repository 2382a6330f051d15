# A dnf 5 that was stopped twice at its prompt is mixed

State: fixed, and in no release

**Found by** a model that read [the second fix for signed repositories](dnf5-with-signed-repositories-stays-stale.md), which had caused it.

**How it showed.** Two commands were interrupted at the key's prompt. A version came, and the third accepted the key, and exited 0 with repositories of two versions.

**Cause.** Those three rounds are request for request three polls.

**Fix.** That rule was undone.

**Test.** `TestDnf5ThatGetsItsKeyAtALaterTryKeepsItsVersion`, seen to fail with the rule, and the case.

**Cost.** A signed dnf 5 stays stale again.
