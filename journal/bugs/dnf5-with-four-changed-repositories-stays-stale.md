# dnf 5 with four changed repositories stays stale

State: fixed

**Found by** a model that ran the stock tools against random publishes, before the release. It was a regression from 0.8.0.

**How it showed.** Command after command exited 0 with the old version, once for four minutes.

**Cause.** It asks for three at a time, so four never meet while held, and in an order that varies, so no round repeats. The rule for many requests at once left dnf out, since it fetches any number again after a prompt. The model had only three repositories.

**Fix.** By a model. [A round in any order](../visits.md#rounds-in-any-order) now counts. dnf's second fetch is told by a fact: that repository's signature has been read, and its list hasn't.

**Test.** `TestAParallelClientOfManyRepositoriesGetsTheNewestInAnyOrder`, seen to fail without the fix, and the case. `TestADnfThatFetchesManyAgainAfterAPromptKeepsItsVersion` fails without that fact.

**Cost.** One more flag for each entry point in a visit.

**What failed.** The first form asked only that the changed files had been unread for 3 s. A slow micromamba had then read some of them in the same command, and 3 of its 10,000 were mixed.
