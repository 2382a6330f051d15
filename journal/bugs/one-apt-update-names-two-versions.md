# One apt update names two versions

State: fixed for apt with no proxy; open for other clients

**Found by** a model's check of a recorded history against the promises, before the release.

**How it showed.** The answers of one update had two numbers in `Slipway-Version`.

**Cause.** The visit moved in mid-command, since what it had read was the same in the newer version. By that rule the content fits the newer one.

**Fix.** By a model. A request that follows an entry point on apt's own connection moves nothing.

**Test.** `TestEveryAnswerOnAConnectionOfAptsNamesOneVersion`.

**Cost.** If only a later repository has changed, apt now waits for the guess or a silence. Other clients' answers can still name two versions, of which the newer has all that they read.

**What remains.** 0.8.0 named one version throughout, so this is a regression. The outside check still fails on it: in seed 93103, whose clients ask another redirector for each file, 104 of 191 updates named several versions. None went back, and every list fitted its `InRelease`.
`TestKnownEveryAnswerOfAnUpdateNamesOneVersion` shows it. To try: move a visit only at a request that repeats one, or name the version that a round began on.
