# A file of a version that was given up stays newer than the recovered one

State: fixed

**Found by** a model's independent test of `recover --up-to`. 0.4.0 gives no file a new time.

**How it showed** `wget -N` kept the bad file if a later version had deleted it, or if quick publishes had put its time ahead of the clock.

**Cause** Only the last version that was given up was compared, and the new stamp ignored those versions' stamps.

**Fix** Each such version is compared, newest first. The new stamp is above theirs.

**Test** `TestARecoveredFileIsNewerThanAnyThatWasGivenUp`, seen to fail in both ways without the fix. The tester's script passes.

**Cost** A stamp over an hour ahead is passed over, since a thief's would put all later ones in the future. Of versions above `--up-to` that this disk lacks, only each server's newest is known.

**For the changelog** None beyond that of the new times after `recover`.
