# `/latest` sticks when a peer leaves, beside an origin that takes only GET

State: fixed

**Found by** a model that tested the fixes to mirrors' witnesses. No release has it.

**How it showed.** With the origin behind a CDN, or one of two `origin_urls` down, `/latest` froze for as long as the mirror's peer was stopped.

**Cause.** The mirror took either for an outage, and pledged to its peers. Only half of those, or most of the origin, could end the pledge.

**Fix.** A node that refuses POST has answered. A pledge also ends once enough of the origin has been told of a later version.

**Test.** `TestLatestGoesOnWithoutItsPeersWhileEnoughOfTheOriginIsTold`.

**Cost.** None.
