# A takedown waits for a monthly limit

State: fixed

**Found by** a model that tested mirrors' quotas, on 0.8.0.

**How it showed.** A mirror that reached its limit in mid-update stayed pending until the month ended.

**Cause.** It can't tell whether half-fetched chunks are the withdrawn file's, and it neither finished nor dropped them.

**Fix.** A paused mirror runs one task in place of those that fetch. At its limit, that gives up what is unfinished when the store can't comply. To finish instead could pass the limit by a whole update.

**Test.** `TestAMonthlyLimitNeverDelaysATakedown` in `internal/mirror`.

**Cost.** That part of the update is fetched again.
