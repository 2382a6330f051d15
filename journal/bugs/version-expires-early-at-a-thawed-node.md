# A thawed origin node gives 410 soon after its `/latest` named the version

State: no promise is broken; it was the node's lag

**Found by** a model that tested 0.9.0, as a lead.

**How it showed.** With a retention of 10 s, a node that had just been thawed or restarted gave 410 about 8.7 s after its own `/latest` had named that version.

**Cause.** The node's lag. Until it hears the leader, it names a version that has been superseded already. All nodes expire a version by the same ticks in the log.
Its time starts at the first tick after the next version's entry, and a leader counts only sleeps that began after it had applied the tick before. So no counted time precedes that commit.

**Test.** [A case](../experiments/cases-0.9/version-expires-early-at-a-thawed-node) freezes and kills three real nodes for 80 s, beside steady publishes.
Of 414 expiries the earliest came 8.9 s after that node had last named the version, which repeats the lead. But it came 10.4 s after the next version was acknowledged. In another run that was 10.5 s, of 411.

**Fix.** None. Retention runs from when a version is superseded, and a reader that is still using one [holds it](../../docs/internals/retention.md#holds).
