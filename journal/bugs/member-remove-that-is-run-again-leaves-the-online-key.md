# `member remove` that is run again leaves the online key

State: fixed

**Found by** a model that read the change to `member remove`.

**How it showed.** The command was killed after it had rewritten `repo.toml`. Run again, it exited 4, and the removed disk's key stayed in force.

**Cause.** It knew a rerun only by the address in `repo.toml`.

**Fix.** The origin keeps the addresses of the members that were removed under the present key, and the command goes on to the rotation for those. To write `repo.toml` last would not do, since any other `member` command rewrites it.

**Test.** `TestARemovedNodesKeySignsNoLaterVersion`, at the second try. The case passes.

**Cost.** One more field of the state, from cluster version 7 on.
