# A mirror that has the new key list still switches to the retired key's version

State: fixed

**Found by** a model's independent test in this round. 0.4.0 has it too.

**How it showed** A slow mirror was fetching a thief's version 3 when the admin rotated at 2. It got the key list, finished, and served that version.

**Cause** A root was verified only when it arrived. It stayed the newest known, which also hid every true version up to its number.

**Fix** A key list that voids the newest known root puts that back to the version held, and drops void patch notes. The follower verifies its target again under each new list,
during the transfer and before the commit, and gives it up if it fails.

**Test** `TestAMirrorGivesUpATargetWhoseKeyIsRetired`, seen to fail without the fix. The tester's script passes.

**Cost** None. A list that arrives during the commit itself is too late, and the version is then [held but not offered](new-cut-off-version-served-under-reused-number.md).

**For the changelog** A mirror gives up a transfer whose key `rotate` or `recover` has retired.
