# `recover` on a machine whose clock is ahead leaves every later time in the future

State: fixed

**Found by** a model's independent test in the last round. It is [57](057-clock-jump-stays-in-stamps.md) by another route, and 0.4.0 has it too.

**How it showed** `recover` ran with a clock a year ahead, while a mirror answered. Every file that was published afterwards was dated a year ahead.

**Cause** The new version's stamp came from that machine's clock alone, and stamps never fall.

**Fix** The survey reads each server's `Date`. If the median, with this machine's own, is over a minute away, `recover` warns and takes the earlier of the two. So no mirror can move a stamp forward.
With no server to ask, its own clock is the only one there is.
A later test had one slow mirror date the recovery in 1970, so the time now goes back no further than the newest signed root's.

**Test** `TestAClockAheadOfTheServersMovesNoStampInARecovery` and `TestSlowClocksCannotDateARecoveryBeforeItsVersions`, seen to fail without the fix. The tester's script passes.

**Cost** One more request to each server. If this machine's clock or most servers' are behind, the new stamp is early, and a stock tool may keep the index of a lost version until it is next published.

**For the changelog** `recover` compares its clock with the servers', so one that is ahead no longer moves every later modification time.
