# One slow relay holds back every mirror, beside an idle origin

State: partly fixed (eight or more relays that are all slow still set the pace)

**Found by** a model's independent test of the fix for [bug 81](081-starved-fleet-floods-origin.md). 0.4.0 doesn't have it.

**How it showed** The one relay had 1 Mbit/s. None of 14 mirrors had a version of 20 MB after 100 s, where 0.4.0 takes 6.

**Cause** The origin rationed copies as soon as any relay was listed, and expected it to pass them on.

**Fix** It rations only a fleet with eight working relays or more. The same run takes 8 s.

Eight or more relays that are all slow still set their followers' pace. That is a starved fleet: the origin can't both bound its copies and feed everyone.
The test below has the very fleet of `TestAStarvedFleetSparesTheOrigin`. In 10 s its relays can send 7.5 copies, so its 48 mirrors would need over 40 from the origin. No rule passes both tests.

**Test** `TestOnlyAFleetWithEnoughWorkingRelaysIsRationed`. The tester's script passes. `TestKnownManySlowRelaysHoldNobodyBack` shows what remains.

**Cost** A fleet with fewer than eight relays isn't rationed, so if it starves each mirror may take a copy, as with 0.4.0.

**For the changelog** Nothing: it was never released.
