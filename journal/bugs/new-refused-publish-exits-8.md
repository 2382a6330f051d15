# A publish that is refused again and again can exit 8

State: fixed

**Found by** the project's own test of bug 77, which failed in 13 of 320 runs.

**How it showed** "May or may not have been saved", though every try had been refused before the log.

**Cause** Two timers ended the wait. The one for a lack of progress could fire in the middle of a try, whose outcome is then unknown.

**Fix** Such a refusal restarts that timer, so the other ends the wait, between tries.

**Test** `TestAPublishThatIsRefusedAgainAndAgainIsKnownNotToHaveLanded`. Seen to fail without the fix. The first test, unchanged, then passed 500
runs.

**Cost** A node that refuses and then falls silent is waited for up to twice the timeout.

**For the changelog** Covered by bug 77's line.
