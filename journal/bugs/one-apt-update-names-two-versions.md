# One apt update names two versions

State: fixed for apt with no proxy

**Found by** a model's check of a recorded history against the promises, before the release.

**How it showed.** The answers of one update had two numbers in `Slipway-Version`.

**Cause.** The visit moved in mid-command, since what it had read was the same in the newer version. By that rule the content fits the newer one.

**Fix.** By a model. A request that follows an entry point on apt's own connection moves nothing.

**Test.** `TestEveryAnswerOnAConnectionOfAptsNamesOneVersion`.

**Cost.** If only a later repository has changed, apt now waits for the guess or a silence. Other clients' answers can still name two versions, of which the newer has all that they read.
