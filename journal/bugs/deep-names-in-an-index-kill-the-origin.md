# Deep names in an index kill the origin

State: fixed

**Found by** a model that read what the index guard keeps for each name.

**How it showed.** A list of 58 kB, whose names each led through 2,000 absent folders, took two leaders in turn past 1.1 GiB.

**Cause.** Each lookup kept an entry for every folder on its way, even beneath one that was absent.

**Fix.** A lookup walks from the top, stops at the first step that is no folder, and keeps 512 kB at most. A check stops counting after 1,000 broken names.

**Test.** `TestDeepNamesTakeLittleMemory`.
