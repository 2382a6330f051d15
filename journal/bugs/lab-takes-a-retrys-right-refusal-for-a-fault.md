# The fault runner takes a retry's right refusal for a broken promise

State: fixed

**Found by** CI, on a commit on which it had just passed twice, in `slipway-lab faults --stages --seed 3`. A model found the other two forms.

**How it showed.** A landing of a whole stage was killed after it had landed. Builders added to the stage, and its rerun under the same `--id` exited 10, as the manual has said since 0.8.0. The workload knew no such code, so it ran the command again for as long as the stage had revisions, and the judge failed each try.

**Cause.** The workload knew only some of the manual's refusals of reruns. Each needs a kill in the few milliseconds after the origin's commit. Kills come within 60 ms of the start, and on a busy host a publish takes longer than that. So the runs under load, which were meant to be the harder test, hardly ever got there.

**Wrong guess.** The failure of CI before this one had the same cause: a deletion that repeated a reverted one. That refusal was taught to the judge, and nobody looked for the others.

**Fix.** A patched build ([the script](../experiments/late-kills.txt)) has a third of all commands kill themselves once the origin has answered, before or after they print, and reverts fifteen times as often. It showed two more refusals within ten minutes, and two bugs: [a refusal](idle-reverts-retry-is-refused.md) and [a stall](reverts-late-retry-waits-for-a-frozen-node.md). The first fix heeded the third answer only for reverts. Its second reader, a model, showed that landings with no id get it as often as the others get exit 10, and that [it gave them a false reason](landings-retry-is-given-a-false-reason.md).

| The answer | The workload | The judge wants |
|---|---|---|
| Exit 10 | Gives `--allow-rebuilt` | A whole stage, an earlier run that landed, that version printed, and a later revision that no other landing had taken |
| `is itself the revert that an interrupted run made` | Gives an `--id` | That the same client made that revert, in a run that was killed or got no answer |
| `an interrupted run had already published` | Takes the version or revision that it names for an acknowledgement | All that an acknowledgement needs, and an undecided earlier try. Also a later version that changed one of its files or put a reverted change back, or a stage that has grown. |

Seeds, kills and limits are as they were. Any such answer without its cause still fails a run.

**Test.** `TestRepeatedLanding`, and seven rows of `TestJudge`.

**Cost.** None.
