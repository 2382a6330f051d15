# `recover` takes a lone leader's last entry for a working origin

State: fixed

**Found by** a model that was running the tests for another fix.

**How it showed** `TestARecoveryOnABackupTakesTheLogOfTheNodeThatItReplaces` failed in 5 runs of 40 with `the old origin has gone on`.

**Cause** `recover` began as the majority died. It copied the survivor's log while that still led, and the survivor then added a tick that it could never commit.

**Fix** The logs are copied again once each survivor has failed to confirm its head, by when it has stepped down.

**Test** That test, unchanged, passed 60 runs of 60.

**Cost** One more copy of each survivor's log.

**For the changelog** Nothing: no release had that refusal.
