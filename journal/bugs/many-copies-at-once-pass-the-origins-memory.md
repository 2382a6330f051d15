# Many copies at once pass the origin's memory

State: fixed

**Found by** a model that read the origin's core, from a lead.

**How it showed.** Forty copies of 200,000 files, by five keys, took the leader past 1.1 GiB.

**Cause.** Each sorts its changes in a buffer of its own, and only each publisher's calls were limited.

**Fix.** Copies of over about 10,000 files share two places to sort in. The case then peaked at 687 MiB.

**Test.** `TestLargeCopiesTakeTurnsToSort`.

**Cost.** Large copies wait for each other.

Other large publishes of many keys at once still have no common bound.
