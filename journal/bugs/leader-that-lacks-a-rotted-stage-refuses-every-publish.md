# A leader that lacks a rotted stage refuses every publish

State: open

**Found by** a model that ran [the fix for empty stores](empty-store-starts-without-its-stages.md) under other faults. 0.8.0 has it too.

**How it showed.** A staged file had rotted on two nodes, and the third had started on an empty store. While that one led, an unrelated publish exited 6. The message names the two ways out: drop the stage, or give `--allow-staged .`.

**Cause.** By reading: a node keeps nothing of a stage that it can't fetch whole, and each publish is compared with the open stages so that it ends no embargo.

**Fix.** None was tried. The node could keep what it can fetch, as one that joins does.

**Test.** `TestKnownALeaderThatLacksARottedStageTakesOtherPublishes`.
