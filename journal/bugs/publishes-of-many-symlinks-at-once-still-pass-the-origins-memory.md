# Publishes of many symlinks at once still passed the origin's memory

State: fixed

**Found by** a model that tested this release's fixes.

**How it showed.** Four tars of 600,000 took a node to 1.6 GB, and one exited 6.

**Cause.** [The first fix](publishes-of-a-million-symlinks-together-pass-a-nodes-memory.md) asked the others to try again, and each try applied all of its changes anew.

**Fix.** They wait for their turn at the leader. The case ends with two versions and two refusals for the limit, and a peak of 913 MiB.

**Test.** `TestRequestsOfManyMarksTakeTurns`, and the case.
