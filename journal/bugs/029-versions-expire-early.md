# 29. Versions expire early

State: fixed

**Found by** a model's independent test of 0.4.0.

**How it showed** Under the longest retention, version 1 expired at the first tick. A mirror that lost its newest version's catalog line expired all the rest.

**Cause** Deadlines overflowed. And the version that became the newest again kept the deadline that it had been given.

**Fix** The ledger's sums stop at `Forever`. The last term is never due, and its time starts again when it is next superseded.

**Test** `TestAHugeRetentionNeverEnds` and `TestAVersionThatIsTheNewestAgainStartsAfresh`, seen to fail without the fix. Both cases pass.

**Cost** With a retention of over 146 years, origin nodes on 0.4.0 and on this release disagree about deadlines until all have upgraded. Roots are not affected.

**What failed, and wrong guesses** The case huge-retention-expires-at-once passed once before the fix, with the overflow still in the code. Why was not traced.

**For the changelog** A retention of centuries expired versions at once, and a mirror with a damaged catalog could delete its newest version.
