# A poller of fewer repositories stays stale

State: fixed

**Found by** a model that read the new rules for visits, before they were released.

**How it showed.** A client that had once read an index which it no longer asked for, as after `pacman -Fy`, stayed on the old version for up to 30 minutes.

**Cause.** A round could begin only at the visit's first entry point, and one of a single entry point never counted. The model's clients all came back to every repository, so it didn't show.

**Fix.** By a model. A visit keeps its recent turns, and a round may begin at any entry point once it has come three times, or four if it is alone.

**Test.** `TestAPollerMovesThoughItOnceReadMore`.

**Cost.** Such a client is stale for up to four polls after its habits change.
