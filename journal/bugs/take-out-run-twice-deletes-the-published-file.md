# A take-out that is run twice deletes the published file

State: fixed

**Found by** a model that tested stages and clients' histories.

**How it showed.** A stage added a file, and another job published its own at that path. The manual's take-out was run twice, and the landing deleted the published file. Every step exited 0.

**Cause.** One command both takes a file out and stages a deletion. Which it meant was worked out from the earlier revisions' sum, and that forgot the path after the first take-out.

**Fix.** The revision now records it. A deletion *withdraws* if its request has no base and expects nothing there, and the stage names the path that was asked for. All beneath that path goes with it.
It deletes nothing of the head's, unless an earlier revision did so, or [a part of the stage has landed since](split-landing-deletes-a-file-published-meanwhile.md). Refusing the doubtful cases was weighed, but leaves no plain way to withdraw a staged replacement.

**Test.** `staged_take_out_spares_head.txt`, seen to fail without the fix. `TestStagesAgainstAModel` has the new rule.

**Cost.** To delete a published file that the stage also changes now takes a `--base`, as the manual said. A stage can't land a replacement without the revision that withdraws it. Once a stage has landed whole, the same command names a path that no stage has, and so stages a deletion.

**Fix in 0.8.0.** In that last case the request and the stage are just those of a deletion that is meant, so a take-out is now [declared](../declared-intent.md): `stage remove` marks its request, and nothing else counts as one.
`TestATakeOutThatFollowsTheLandingDeletesNothing`, `TestATakeOutThatRacesALandingDeletesNothing` and `TestATakeOutThatFindsNothingDeletesNoLaterFile` cover a take-out after, during and twice before a landing.
