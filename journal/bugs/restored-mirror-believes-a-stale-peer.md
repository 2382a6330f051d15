# A restored mirror believes a stale peer

State: fixed

**Found by** a model that tested the faults that the journal and manual record, on 0.6.0.

**How it showed.** With the origin down, a mirror on a snapshot asked a peer that was behind, and its `/latest` went back from 2 to 1.

**Cause.** Any peer's newest version was taken as the most that the mirror could have offered.

**Fix.** Only the origin's confirmed head ends the doubt, or an answer from every fixed source. [The options](../rebooted-mirrors.md#peers-no-longer-count).

**Test.** `TestARestoredMirrorBelievesNoServerThatIsBehindToo` in `internal/mirror`.

**Cost.** After a reboot during an outage of the origin, `/latest` and unpinned URLs give 503 until it is back. Numbered URLs and Slipway's clients work.
