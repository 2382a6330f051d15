# Publishes of a million symlinks together passed a node's memory

State: fixed

**Found by** the model that gave the index check its budget, by reading.

**How it showed.** Four tars of 600,000 symlinks at once took a node to 2.4 GB.

**Cause.** The limit of 400 MiB was for each request's tree, and not for their sum. And a request that was carried over another's version made two more copies of that one's marks.

**Fix.** Only one request at a time may add over 33 MiB of marks, or about 100,000 symlinks, and the others wait. A request is judged again in place of being carried over such a version.

**Test.** `TestRequestsOfManyMarksTakeTurns`.

**Cost.** Such publishes go one at a time. One that finds itself large only after its first judgement is asked to try again. Prepared stages take no turn.

| What failed | Peak |
|---|---|
| Letting the requests share the 400 MiB, and asking one with no room to try again | 2,253 MiB for four of 700,000, since two fitted and one was carried over the other |
| One at a time, with the others trying again | 1,683 MiB for the same, and [1.6 GB for four of 600,000](publishes-of-many-symlinks-at-once-still-pass-the-origins-memory.md) |
| **One at a time, with the others waiting** | 913 MiB for four of 600,000 |

**Wrong guess:** that the catalog is the whole cost. With long names, a request of 200,000 symlinks held 128 MiB, of which the catalog counted 69.
