# A killed `--when-spread` put its own files under embargo

State: fixed

**Found by** a model that tested the core under load.

**How it showed.** Killed between staging and spreading, the job exited 3 at every later run with other changes, until someone dropped its stage.

**Cause.** The origin's new guard took every stage that isn't spreading for an embargo.

**Fix.** A stage with the name that `--when-spread` gives is none. Its additions are checked as publishes already. That also replaces the exemption that a rerun's dry run gave itself. A mark in the state would have changed a logged command.

**Test.** `TestTheStageOfAnInterruptedWhenSpreadIsNoEmbargo`, seen to fail without the fix.

**Cost.** None. It was never released.
