# `recover` lifts a takedown on the word of an uncommitted entry

State: fixed

**Found by** a model's reading of the code, and then shown on the programs.

**How it showed** `takedown --lift` exited 6, and the other nodes went on with the order in force. After `recover` on the old leader's disk it was lifted, and the bytes could be published again.

**Cause** Every entry of the log was applied, committed or not.

**Fix** A lift above the log's commit mark counts only if the logs are a majority's, or a signed note or the admin's copy has it. Otherwise the order stands, and `recover` and the record say so.

**Test** `TestARecoveryLiftsNoOrderOnTheWordOfAnUncommittedEntry`, seen to fail without the fix.

**Cost** Such a lift must be repeated.

**For the changelog** `recover` no longer applies a lift that may never have been committed.
