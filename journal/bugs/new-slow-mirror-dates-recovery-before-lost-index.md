# A mirror's slow clock dates a recovery before a lost version

State: fixed

**Found by** a model's independent test in the last round.

**How it showed** The only mirror that answered was an hour slow. The recovered version was stamped before a lost one that the state folder had seen, so `curl -z` kept that one's index.

**Cause** Only the roots of servers and of the store bounded the stamp.

**Fix** The state folder's root does too.

**Test** `TestASlowMirrorClockDatesNoRecoveryBeforeTheStateFoldersVersion`, seen to fail without the fix. The tester's script passes.

**Cost** None.

**For the changelog** Nothing more than for the earlier fix.
