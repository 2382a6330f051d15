# A mount refuses a file that has just been restored

State: open

**Found by** `slipway-lab faults --seed 1 --for 12s` in `.ci/run`, once, on 5dd2e987.

**How it showed.** A mount with one `--mirror` gave EACCES for the old path of a file, 2 s after its takedown was lifted and 1 s after it was published again. One mirror was stopped at that moment.

**Cause.** Not traced. From reading, either the mount hadn't heard of the lift, or `Session.explain` blamed the lifted order for a read that failed for another reason.

**Fix.** None yet.

**Test.** None. `TestCommands/faults` can fail for it.

**Cost.** None.
