# A publish that begins three times during a failover waits 5.2 s

State: fixed

**Found by** `slipway-lab faults`, seed 310010, which a model ran on a loaded machine. It was never released.

**How it showed** The leader was cut off and a follower wiped, within 0.1 s. A retry with `--base` took 5.2 s, where 5 are promised. Those around it took under 3.

**Cause** Such a publish begins up to three times, for its dry runs. [An earlier fix](new-two-dark-nodes-publish-waits-over-5s.md) kept it from asking the absent members again only after a full ask.
So after an election it could wait half a second twice, and then 2 s once the doubt was no longer recent. The record shows no single wait: this is inferred from the times, which fit to 0.1 s.

**Fix** The full ask starts with the first doubt, recent or not, and a later doubt waits only for what is left of it. The waits add up to 2 s at most.

Counting a brief ask as a full one would have been shorter, but a distant recovered origin would then be missed more often.

**Test** `TestADoubtThatStopsBeingRecentWaitsOnlyForTheRestOfTheFullTime`, seen to fail without the fix. It takes over the check, from the earlier fix's test, that a brief ask doesn't pass for a full one.

**Cost** In the 3 s after a member is lost, a publisher asks each server twice.

**For the changelog** Nothing: no release had this.
