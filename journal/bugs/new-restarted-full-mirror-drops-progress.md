# A full mirror that restarts drops what it had fetched

State: fixed

**Found by** a model's independent test of the fixes to the store. It came with the trials of other versions.

**How it showed** A slow mirror that was restarted while another program filled its disk began a trial after six failures, and freed 40 of the 47 MB
that it had fetched.

**Cause** The length of its longest run, which delays a trial, isn't saved.

**Fix** That length is saved with the target, whenever it has grown by a minute. Runs with `--once` measure their wait by the clock, since their failures may be hours apart.

**Test** `TestASlowMirrorThatRestartsFullWaitsAsLongAsItWorked`, seen to fail without the fix in both forms. On the real programs, with a 55 s transfer and a volume that another
program filled, the trial began early before the fix and not after it.

**Cost** One write to the catalog each minute of a long transfer. A transfer that restarts broke up counts as its longest piece.

**For the changelog** Nothing: it was never released.
