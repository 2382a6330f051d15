# A frozen node hides the origin's objection from a far site

State: fixed

**Found by** a model that read the changes to mirrors' witnesses. It was a gap in [carrying questions to the origin](../rebooted-mirrors.md#the-origin-behind-every-source).

**How it showed.** One node of three was frozen, and a restored site was 300 ms from its former source. `/latest` went from 3 to 1.

**Cause.** The source waited 2.5 s for the frozen node, though the others had objected. The site gave up at 3 s, and took silence for no objection.

**Fix.** A reply with a confirmed head ends the wait. And a site waits 6 s, which covers any source that is quick enough to vouch.

**Test.** `TestAFarSiteWaitsForAnObjectionThatASilentServerHoldsUp` in `internal/mirror`.
