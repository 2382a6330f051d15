# Landing one stage ends another's embargo

State: fixed

**Found by** a model that tested the core under load.

**How it showed.** A builder's upload took an embargoed package along into the farm's stage. That landed with exit 0, and the package was public.

**Cause.** The origin's guard lets an addition to a private stage pass, and at a landing looks only at what the request itself uploads.

**Fix.** A stage whose name has landed before counts as a queue. An addition to a queue is refused if a private stage that is no queue has one of its files, and the queue hasn't. That stops the mistaken builder alone, and holds up no landing. Queues may share files, so an urgent fix passes.

An earlier fix was undone. It refused to land or spread a stage if another private one had one of its files first. Revisions are dated in whole seconds, so the leader also had to remember their order. A model that tested it found four faults:

| Fault | Outcome |
|---|---|
| A file that had been taken out and sent again kept its first date, and was disclosed. | Mended, by comparing a stage's last sending with the other's first |
| `--allow-staged .` under a prefix also let out landed files outside it. | Mended |
| Two suites' stages that each had a shared package first blocked each other. | Only a new flag got past it |
| The build farm's urgent fix couldn't pass the queue that also had it. | Not mended |

The last is step for step the same as this bug, with the opposite right answer, unless the names' histories differ. So the leak remains if the embargo reuses a name that has landed, or the second stage's name is new too, as all are after an upgrade or a recovery. A model that tested the fix found that release day's second try reused its name; the guide now asks for a new one. To end the leak, stages must be declared as embargoes, which is a new feature.

**Test.** `embargo_queue.txt`, on the real program, seen to fail without the fix. `TestKnownNoLandingDisclosesAFileThatAnotherStageHasUnderEmbargo` shows what remains.

**Cost.** Until a new queue's first landing, a file that it had first needs `--allow-staged` to enter an older queue. An addition to a queue now waits, as a publish does, while a new stage can't be read.

**Fix in 0.8.0.** The queue rule is gone, and a stage that is no embargo is [declared](../declared-intent.md) with `stage open`. A file that one embargo takes from another is recorded as borrowed, and holds up that stage's spread and landing.
`TestNoLandingDisclosesAFileThatAnotherStageHasUnderEmbargo` and `embargo_open.txt` replace the tests above.
