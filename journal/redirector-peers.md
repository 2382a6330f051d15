# Three redirectors that agree

**The problem.** A client may get any address of the name for each connection. Its visit must have one version at all three, and no later visit a lower one, while one is killed, paused, cut off or restored.
A model designed and built this. Only the kept option was built, and the others were judged on paper.

| Option | |
|---|---|
| Choose the version by the clock | Needs no messages, but cuts every update that spans a tick. |
| Give each client one owner, by a hash | One round trip, but its visits die with it. Taking over safely is consensus again. |
| Raft, as at the origin | A log, snapshots and elections, for state that lives two minutes. A frozen leader stops every index until it is replaced. |
| Reads and writes by majority, with no ballots | Two redirectors that begin one visit at once can each give their own version, and micromamba asks in parallel. |
| **A register for each visit, changed by a round of Paxos (kept)** | No leader, so a frozen peer costs nothing. Two round trips to the nearest peer for each index, and none for packages or hash-named lists. |

Requests that wait for one visit share a round, so a busy address isn't held to one request in two round trips. Messages carry ages, and not times, so clocks needn't agree.

**Never back** needs more than visits, which expire. Each write raises a floor on a majority's disks, and each read returns it.

**Restarts.** A redirector can't tell an old disk from its own, so it votes only after it has copied the others' visits and floors. Waiting for *all* of them would turn a dead peer and a reboot into an outage.
It waits 3 s, and then takes a majority. That is wrong only if the two that remain both lack a write, which takes three faults. Writes also go to a file, for a restart of all. Only [a lone redirector](bugs/power-cut-at-a-lone-redirector-mixes-an-update.md) syncs it.

**Who is a peer.** A shared secret would be one more file to hand out, and `--peer` already says whom to trust. Each process makes a key, and fetches the others' from their URLs. Whoever can alter that traffic can alter what clients get too. That was a wrong guess, since the peers' paths aren't the clients', and one forged floor lasts for good: [there is now a secret](bugs/whoever-answers-at-a-peers-url-is-a-peer.md).

## A wrong guess

A change was simply applied again when its round was outvoted. But a round that lost may have been written to one peer and built on. The request then counted twice, looked like a repeat, and put the rounds out of step.
`TestNoUpdateIsMixedOrGoesBackWhileRedirectorsFail` showed 22 updates with an outdated version. Each visit now lists the last ballot of each writer, so a change takes effect once.
