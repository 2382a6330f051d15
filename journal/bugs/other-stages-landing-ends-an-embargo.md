# Landing one stage ends another's embargo

State: open

**Found by** a model that tested the core under load.

**How it showed.** A builder's upload took an embargoed package along into the farm's stage. That landed with exit 0, and the package was public.

**Cause.** The origin's guard lets an addition to a private stage pass, and at a landing looks only at what the request itself uploads.

**Fix.** One was built, and undone. It refused to land or spread a stage if another private one had one of its files first. Revisions are dated in whole seconds, so the leader also had to remember their order. A model that tested it found four faults:

| Fault | Outcome |
|---|---|
| A file that had been taken out and sent again kept its first date, and was disclosed. | Mended, by comparing a stage's last sending with the other's first |
| `--allow-staged .` under a prefix also let out landed files outside it. | Mended |
| Two suites' stages that each had a shared package first blocked each other. | Only a new flag got past it |
| The build farm's urgent fix couldn't pass the queue that also had it. | Not mended |

The last is step for step the same as this bug, with the opposite right answer. Nothing tells the origin whether a private stage is an embargo or a queue, so a fix needs stages to be declared as one, which is a new feature.

**Test.** `TestKnownNoLandingDisclosesAFileThatAnotherStageHasUnderEmbargo`, expected to fail.

**Cost.** None.
