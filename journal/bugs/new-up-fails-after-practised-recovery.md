# `up` doesn't resume once a new member has a founder's address

State: fixed

**Found by** a model's independent test in the last round.

**How it showed** After a practice recovery and `member add` at the second node's address, `up` found the port in use, or started the node that had been left behind.

**Cause** It told its own nodes by their addresses alone.

**Fix** It leaves out a founder whose credential `repo.toml` names as void, and doesn't probe its ports.

**Test** `TestUpLeavesAnAddressToTheMemberThatWasAddedThere`, seen to fail without the fix. The tester's script passes.

**Cost** None.

**For the changelog** `slipway up` resumes after a member has been replaced at the same address.
