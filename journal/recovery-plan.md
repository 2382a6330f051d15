# Recovery as collect, decide and execute

In 0.5.0, 126 of 414 bug pages had one cause: only the tree could be had back from mirrors, and `recover` pieced the rest together. Its merge, `Recovery.prepare`, fetched and signed
while it decided, through three callbacks into another package. So each incident needed a test with real nodes, and no test drew histories at random.
[The checkpoint](checkpoint.md) put the rest of the state on mirrors. This page is about the other half. A model did the design, the code and the tests.

## The split

| Step | Where | Rule |
|---|---|---|
| Collect | `recovery/collect.go`, `survey.go` | Changes nothing. A server that fails is recorded with its error. |
| Decide | `recovery/plan` | `Decide(Evidence, Choices)` gives a plan or questions, with no socket, disk or clock. |
| Execute | `recovery/execute.go` | Adds only objects and tars until it replaces the log, and asks the servers again just before. |

Two things didn't fit that order at first.

- **Whether a version is whole is known only by fetching it.** To fetch every candidate while collecting would download a thief's versions too. So a plan takes trees to be whole, the executor
  adds those that aren't to the evidence, and the decision runs again.
- **Listing a server's roots used the settled key chain, and settling used the roots.** Now each root is verified under the servers' chain, and again in the decision.

## One graph in place of the merges

Every root, checkpoint and log says "this version descends from that one". The decision puts those edges into one graph, and reads off it which of the log's last entries were
committed, whether a number has two contents, where the histories parted, and what became of each id. 0.5.0 had a separate rule for each, and took a mirror that held one of the log's versions as
proof of descent, which it isn't. Roots alone leave gaps, since mirrors skip versions. That is why a checkpoint names the last 10,000 roots.

An id has three fates. It has landed if the head descends from its version, it may land again if the head is known not to, and otherwise it is refused.

## When to ask about a version that the log lacks

A stolen key signs like the real one, and a log on a snapshot looks like a current one.

| Option | Why not, or why |
|---|---|
| Always adopt, as 0.5.0 did | The halt's message says to run `recover`, and doing just that signed the thief's content with the new key. |
| Always ask | The usual recovery, on an empty folder, would ask a question that the operator can only answer yes to. People learn to paste such flags. |
| Never adopt, and save a tar | A rolled-back snapshot would lose weeks of acknowledged versions with no question. |
| **Ask if something speaks against it** | That is a majority's logs on uncopied folders, a halt, a fork, or `--stolen`. A later key list answers the first two, since the root key signed it. |

A copy says nothing against later versions, and starting it adds nothing to what it knew. So a one-node origin notes the version at which it was started as a copy, and a history that goes
on from exactly there needs no question. That is as trusting as a recovery on the copy itself, and no more.
The same rule decides which checkpoints count. One that doesn't gives questions for its orders, suspends its keys and has its ids refused.

**What is left:** on an empty folder, a backup or a minority's log, nothing shows a theft, and a thief's versions are kept unless the admin says `--stolen`.

## Forks

The old bug page said that no signed note can withdraw one of two roots with a number. True, but a key list can withdraw both, by closing the key's range below them. The range closes after the
last version that is *known* to be shared, so with no checkpoint to show that, every old number goes. The dropped side's changes are written as a tar first.

## `grant resume --all`

| Option | Why not, or why |
|---|---|
| Resume all but what the admin's notes list, as 0.5.0 did | A read-only key folder or a second admin brought a revoked key back. |
| Never resume a publisher unless named | The only rule with no hole. It breaks every script that follows 0.5.0's manual, even where every mirror was heard. |
| Resume if the logs are a majority's | A one-node snapshot is that, and is the likeliest way to lose a revocation. |
| **Resume if every mirror answered, and one has a checkpoint as late as all other evidence** | Otherwise it prints the names and exits 1. `revoke` waits up to 5 s for a mirror to have it, and says so if none does. |

**What is left:** a revocation that no mirror got, made while nothing else that survives moved on, and whose note is lost too.

## What was deleted, and what wasn't

Gone are the comparing of changes and the `@1000000001` ending of ids, restamping (the HTTP server now dates files from the recovery), and six of nine `--without` words.
The three note files beside `admin.key` became one, which no recovery needs. The plan was to delete all three. But a site with no mirror would then lose a takedown that came after its backup,
which 0.5.0 kept, and the notes are the one record that a thief of the online key can't write.

Without the comparing of changes, an id that only a lost disk had can land again. That takes mirrors with neither a checkpoint nor 0.5.0's line of ids, and `recover` counts such versions.

The code did not shrink: the graph, the tars and the restoring of grants took the place of what went.

## The model test

`TestDecisionsAgainstModel` runs real origin states through random publishes, grants, revocations, takedowns, lifts, expiries, rotations and forks. It leaves a random log and mirrors,
answers each question at random, applies the plan, and checks the result against the true history. A history takes about 13 ms, and CI runs 1,000.

| Run | Found |
|---|---|
| 1,500 histories | 47 failures, all the test's own: it compared key chains, which hold functions. |
| 12,000 | 2 forks whose dropped side got no tar. Checkpoints of a retired key were left out of the graph, as they are for orders, so two sides looked like one history with a gap. They now count as far as that key's roots do. |

Tests with real nodes found two faults in collecting, which the model can't see. A thief's origin that was given up by its address was still asked under its URL.
And in a dry run, a thief's working origin made the real log count as out of date.

The model has no second recovery and no backup as a source. Tests with real nodes have those.
