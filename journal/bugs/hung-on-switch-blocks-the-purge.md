# A hung `on_switch` blocks the purge

State: fixed

**Found by** a model that tested the faults that the journal and manual record, on 0.6.0.

**How it showed.** One run that hung stopped all later ones, also after a takedown, and `/status` said nothing.

**Cause.** There was no time limit.

**Fix.** A run that has held up the next for a minute is a problem in `/status`. It is stopped then if a takedown waits, and otherwise after an hour. A plain limit would never let a long first export finish.

**Test.** `TestAHungCommandIsReportedAndStoppedOnceItHoldsUpTheNext` in `internal/mirror`. It needs the new code to compile, so only the real program was seen to fail without it.

**Cost.** A command that takes over an hour while versions keep coming, or over a minute after a takedown, is stopped and run again. `--once` has no limit.
