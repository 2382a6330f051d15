# `recover --up-to N` gives up versions below N unasked

State: fixed

**Found by** a model's independent test in the last round.

**How it showed** `recover --up-to 4` exited 0 with the content of version 1. The mirror that it found had 1 and 5, and one that the admin could have named had the rest.

**Cause** The check for versions that nobody had supplied counted the roots above N, which were about to be dropped.

**Fix** Any later version proves that N exists. If no log, store or server has N, `recover` refuses, and names `--mirror` and `--without acknowledged-versions`.

**Test** `TestUpToGivesUpNoVersionBelowItUnasked`, seen to fail without the fix. The tester's script passes.

**Cost** One more refusal to answer.

**What failed, and wrong guesses** At first `recover` still advised `--up-to N-1` for a version N that nobody had whole, and then refused that if the mirrors had skipped N-1. The lab's backup drill showed it.
It now advises the last version that it has found. `TestTheUpToThatARecoveryAdvisesIsAccepted` was seen to fail without that.

**For the changelog** `recover --up-to N` refuses if it can't find version N.
