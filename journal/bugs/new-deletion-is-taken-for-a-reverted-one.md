# A working copy's new deletion is taken for a reverted one

State: no fault of the product; the lab's workload is mended

**Found by** `TestCommands/faults`, seed 2, in one of two runs of all the checks on one commit. A model read the history.

**How it showed.** One editor deleted a file in version 4, which was reverted. Thirteen seconds later another, with the same key, deleted that path again, when it had other content.
That exited 1: "this key published these very changes as version 4, which was reverted". The lab repeated the command unchanged for a minute. Nothing was lost.

**Cause.** That is [the guard against reruns](rerun-on-a-new-runner-undoes-a-revert.md), as the manual has had it since 0.7.0. The lab knew the guard's other messages, but not this one, which needs two equal random changes and a revert between them.

**A wrong guess.** I first took it for a bug, and meant to put the deleted content in the digest. That would reopen the loss that the guard closes.
A job that checks out, deletes and publishes sends, when it is retried on a new runner, byte for byte what this editor sent. It would delete a file that somebody had restored and then mended.
Nor would it have cured the test, where a deletion of the same content is as likely.

**Fix.** The lab's publishers follow the message's advice, and add `--allow-undo`. Their wait still counts towards the limit of 5 s.
The judge accepts that refusal only if another change had asked for just the same, and a revert of it had begun. It fails one that is given to a retry of the change that landed.
Under the new rule the saved history's refusals are all explained.

**Test.** Four rows of `TestJudge`, and the last part of `rerun.txt`, which holds the product to the refusal and to the way round it.

**Cost.** Whoever means to repeat a reverted deletion, with the same key and nothing else in the publish, must give an `--id` or `--allow-undo`.
