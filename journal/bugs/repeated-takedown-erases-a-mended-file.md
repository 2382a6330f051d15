# A repeated takedown erases a mended file

State: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** `takedown` exited 6 after its order was in force, and named no version. Run again, it erased the mended file that had been published at that path.

**Cause.** The command looked the path up afresh at each run, and only one of its four ways to exit 6 gave the advice.

**Fix.** It saves the version or revision in the state folder before it sends, refuses a rerun if the path has changed since, and names it with every failure. For a rerun on another machine, the origin refuses a bare path that had a taken-down file in a retained version. See [the design](../reruns.md).

**Test.** `TestATakedownThatIsRunAgainSparesAMendedFile`, for a version and for a stage. The case failed before, and passes.

**Cost.** A second bad file at one path within the retention needs `--version`. While an order is in force, a takedown looks its path up in each older retained version.
