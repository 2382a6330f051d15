# 82. One publisher exhausts the leader's memory

State: fixed (the crash on a nested list has its own entry)

**Found by** a model's independent test of 0.4.0 (`rebuild`), and the project's own journal (waiting calls).

**How it showed** One `rebuild` call for 22 kB of objects took each leader past 2 GiB. 950 `missing` calls that waited their turn held 640 MiB.

**Cause** `delta.OpenTree` listed every chunk of a patch before it read any, and four nodes can list 268 million. Calls read their bodies, or took their
buffers, before they waited.

**Fix** A patch's chunks are looked up one at a time. `missing`, `upload` and `foretell` read nothing until their turn, and `foretell` has a limit of its own. A
publisher's JSON request may have 16 KiB.

The patch planner also lists chunks, of trees that are not yet checked. It stops at files of 8 GiB and at a million chunks, so it was left alone.

**Test** `TestAPatchThatRepeatsOneChunkTakesLittleMemory`, seen to fail without the fix, and `TestACallThatWaitsItsTurnHasReadNothing`, which needs the
handlers' new form. The cases rebuild-eats-leader (32 MiB) and waiting-calls-fill-memory (119 MiB) pass.

**Cost** None.

**For the changelog** A publisher could exhaust the leader's memory with one `rebuild` call, or with many waiting calls.
