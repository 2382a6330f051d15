# A full mirror keeps a target that never fits

State: fixed

**Found by** a model's independent test of the fix in new-full-mirror-chases-newest.md. 0.4.0 sticks too, and the first fix for bug 78 did not.

**How it showed** A mirror with a limit of 110 MB served 40 MB. Version 2 added an 80 MB archive, which could never fit. Version 3 deleted it, and added 150 MB
of text that takes a few MB in a store. The mirror stayed on version 1, whole and reported as full, though a new mirror with the same limit held 3.

**Cause** `fitsSooner` compares sizes before compression, which are all that a manifest has. The mirror's own holds keep the target from expiring.

**Fix** Once a full mirror holds only the version that it serves, no expiry can help, and it finds a version by trial. It draws one between its own and its target, and when there is
none takes the newest. No version is given up for good, so a wrong guess costs only time. Each trial lasts twice as long as the last, and at least as long as the longest transfer of its target.

Making room after a change of target also freed everything that had been fetched, if the new top node didn't fit. It now walks the target without storing nodes.

**Test** The five in `internal/mirror/steps_test.go`, seen to fail without the fix. The tester's script passes after 548 s, so it needs `WAIT=600`. The five cases of bug 78 pass.

**Cost** A mirror that nothing fits fetches what two versions don't share at each trial: seven times in the first 13 hours, and then twice a day. Trials begin only after its older
versions have expired, and a step that expires at the origin meanwhile is lost. The rule for slow links has no test of its own.

**What failed, and wrong guesses** Slow links were first told by the measured pace. A stuck mirror's is near zero, so the real program never began a trial, though the simulated one did.

**For the changelog** A full mirror tries other versions until one fits its disk, and keeps what it has fetched when it changes its target.
