# A full mirror that restarts drops what it had fetched

State: open (no fix has been tried)

**Found by** a model's independent test of the fixes to the store. It came with the trials of other versions.

**How it showed** A slow mirror that was restarted while another program filled its disk began a trial after six failures, and freed 40 of the 47 MB
that it had fetched.

**Cause** The length of its longest run, which delays a trial, isn't saved.

**Fix** None has been tried.

**Test** None in the project yet. The tester's case shows it on the real programs, and passes without its trigger.
