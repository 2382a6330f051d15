# A revoked key's open calls hold up the key that replaces it

State: fixed

**Found by** a model's independent test of the fix for bug 83. 0.4.0 has it too.

**How it showed** A leaked key kept eight `publish` calls open, with a byte every 5 s. It was revoked, and the name was granted again. No publish with the new key landed.

**Cause** The limits on calls went by name, and a grant was checked only when a call began.

**Fix** The limits go by key. A call whose body is still arriving has its grant checked again every minute, so it can't keep its lease for ever either.

**Test** `TestARevokedKeysOpenCallsHoldUpNoNewKeyOfThatName` and `TestARevokedKeysUploadIsEndedThoughItKeepsArriving`, seen to fail without the fix. The tester's script passes, with publishes and with uploads.

**Cost** None. The share of the disk still goes by name, since it counts bytes that are still there.

**What failed, and wrong guesses** The first try checked the grant at every read. An ordinary publish then ended before the log could refuse it, and its upload stayed for an idle hour. An existing test showed that.

**For the changelog** Calls that a revoked key had left open no longer hold up a new key of the same name, and are ended within two minutes.
