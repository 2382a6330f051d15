# 38. `publish TREE --base` ignores the record and its lock

State: fixed

**Found by** a model's independent test of 0.4.0.

**How it showed** Putting a tree back after such a publish published nothing. One beside a checkout published its temporary file.

**Cause** It took the working copy's prefix, and neither opened the copy nor updated it.

**Fix** It takes its turn, finishes pending work, and saves the record's edits with its request. A folder that has never been a working copy is left as it was.

**Test** `base_copy.txt` and `TestAPublishOverABaseWaitsItsTurnAndFinishesACheckout`. Both were seen to fail without the fix, the script at an earlier step. The
cases base-publish-leaves-record-stale and base-publish-takes-no-turn pass.

**Cost** A pass over the record.

**For the changelog** `publish TREE --base N` now updates a working copy's record. Run `checkout` once in a copy that 0.4.0 published that way.
