# A resting mirror serves a thief's version

State: fixed

**Found by** a model that tested mirrors' quotas, on 0.8.0.

**How it showed.** Outside its hours, a mirror went on giving a version that `recover --stolen` had given up, also at `/latest` and unpinned URLs.

**Cause.** A version counted as given up only once the server held one of the new epoch.

**Fix.** The key list decides: such a version gives 410 as soon as the server has it, and `/latest` 503. The mirror tells the origin that it withholds. `/head` still answers, since clients and `recover` judge the root themselves. The first version of a new epoch also ends the rest until it has arrived.

**Test.** `TestAVersionThatARecoveryGaveUpIsNotServed` in `internal/serve`, and `TestARecoveryEndsAMirrorsRest` in `internal/mirror`.

**Cost.** A slow mirror whose newest version a recovery lost serves no `/latest` until it has a later one.
