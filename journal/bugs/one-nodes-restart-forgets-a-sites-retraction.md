# One node's restart forgets a site's retraction

State: fixed

**Found by** a model that read the changes to mirrors' witnesses. It was a gap in [carrying reports to the origin](../rebooted-mirrors.md#the-origin-behind-every-source).

**How it showed.** A site's source was one origin node, which restarted. The site was rolled back, and `/latest` went from 3 to 1.

**Cause.** A node passed on questions, but no reports. We had reasoned that a report need reach only one node, and forgot that it lives in memory.

**Fix.** A node passes on both. A site's report then costs three nodes up to nine small requests, for three.

**Test.** `TestTheOriginObjectsThoughTheNodeThatWasToldHasRestarted` in `internal/mirror`.
