# A version's retention runs while `/latest` still names it

State: fixed

**Found by** a model's fault run, `slipway-lab faults --far --afar --stages --seed 910041`. No release has it.

**How it showed.** A mirror committed version 33, and was cut off from every server for 3.5 s. It went on giving 32 as `/latest`, and expired that 2.79 s after it had moved on, with a retention of 3 s. With a longer cut, `/latest` named a version that had expired.

**Cause.** `/latest` had been made to wait for the witnesses, but the retention still ran from the commit.

**Fix.** The term of the version that `/latest` names doesn't begin. Any that it may have named since the last count begins again. And `/latest` names only a version that is on the disk, since witnesses may know of one whose commit failed.

**Test.** `TestTheRetentionOfWhatLatestNamesBeginsWhenItMovesOn`, seen to fail without the fix. The seed then ran once more, with no violation.

**Cost.** A mirror that can reach no witness keeps one version more.
