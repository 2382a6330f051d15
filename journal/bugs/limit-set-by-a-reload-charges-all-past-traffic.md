# A limit that a reload sets charges all past traffic

State: fixed

**Found by** a model that reviewed the design of the quota, on 0.8.0.

**How it showed.** A mirror that had sent 30 MB was given a limit of 20, and gave 503 at once.

**Cause.** With no limit the meter didn't tick, so its first difference was from the start of the process.

**Fix.** While there is no limit, the totals are only taken as the base.

**Test.** `TestTheCountBeginsWhenALimitIsSet` in `internal/serve/quota`.
