# A publish fails when the lead goes to a node on 0.6.0

State: fixed

**Found by** a model that tested this release's fixes.

**How it showed.** During a rolling upgrade, publishes under way exited 2 with `unknown field "takes_rebuilt"`.

**Cause.** The publisher chose its fields by the ticket, and sent the same request to the next leader.

**Fix.** On that refusal it sends the request again without them, under the same id. 0.6.0 gives the refusal no code, so its text is matched. Our first fix did that above the control client, which by then had withdrawn a request that was in doubt, so publishes exited 6.

**Test.** `TestAPublishInDoubtGoesOnWhenTheLeadPassesTo060`, seen to fail.

**Cost.** None.
