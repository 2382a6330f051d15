# A taken-down file counts as rewritten

State: fixed

**Found by** a model that moved a package collection to Slipway from the manual.

**How it showed.** `immutable add '*.deb'` exited 2, saying that a file which was published once had had other content. The advised `mv` exited 9.

**Cause.** The review counted a takedown's path in the audit log as a change of content, as in [the spinning leader](second-immutable-pattern-spins-the-leader.md).

**Fix.** It counts only versions. Reading the code showed two more faults there. It stopped at the first act whose paths are unknown, and so missed all later changes. And it subtracted the changes of versions that landed after it had read the log. It now goes on past such an act, and settles the log against just the versions that the log had.

**Test.** `cmd/slipway/testdata/immutable.txt`.

**Cost.** None.
