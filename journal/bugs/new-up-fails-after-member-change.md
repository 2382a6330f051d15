# `up` doesn't resume after a change of members

State: fixed

**Found by** a model's independent test in the last round.

**How it showed** It started a removed node, or waited for one that never existed.

**Cause** It took the layout from the number of members.

**Fix** It counts the configs that it first wrote, and starts those that are still members. Whoever added a node runs it.

**Test** `TestUpResumesAfterAMemberIsRemoved`. Seen to fail with the fix taken out. The tester's script passes.

**Cost** None.

**For the changelog** `slipway up` resumes after `member add` or `member remove`.
