# A delayed grant revives a forgotten key

State: fixed

**Found by** a model that read [the design of jobs' keys](../job-keys.md).

**How it showed.** It was not run. A copy of a grant that arrived after its key, and 1,000 others, had expired would have given the key a second life.

**Cause.** Only the memory of the key made the call safe to repeat.

**Fix.** The state counts the keys that lapse. A grant with a `--ttl` carries the count that its command began with, and is refused once 1,000 more have lapsed. A command that is still running asks again.
A deadline was weighed, but needs the caller's clock, and a thousand keys can expire within any.

**Test.** `TestADelayedGrantRevivesNoKeyThatHasBeenForgotten`.

**Cost.** One more round trip for such a grant.
