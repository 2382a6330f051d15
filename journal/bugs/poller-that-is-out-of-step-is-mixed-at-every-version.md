# A poller that is out of step is mixed at every version

State: fixed; its mirror image is a limit

**Found by** a model that read the new rules for visits, before they were released.

**How it showed.** After one `dnf --repo c`, a dnf that polled a, a slow third party and c was mixed at every version.

**Cause.** Its rounds began at c. The pause that a round needs shrinks while the visit is stale, and in the end the 0.8 s before c would do.

**Fix.** By a model. That pause no longer shrinks if it is under 3 s while another in the round is longer than that and follows no list. The longer is then likelier to be the rest between commands, and the visit moves there.

**Test.** `TestAPollerWithAPauseInEachCommandIsNotMixed`.

**Cost.** Such a poller is stale for a minute if it rests twice as long as it pauses, and otherwise for about 70 polls. Its requests are also those of a loop that rests for under 3 s and waits for longer than that on a third party. That loop is now the one that is mixed, as seldom as this one moves.

**What failed.** At first every such poller waited for the 70 polls, which the tester reported as [a bug of its own](poller-that-is-out-of-step-stays-stale.md).
