# `--when-spread` is refused by the embargo on its own stage

State: fixed

**Found by** a model that read a failed run of the tests.

**How it showed.** A run timed out between staging and spreading. Its rerun exited 3, and named that stage's embargo.

**Cause.** The rerun rehearses its change as a dry run with no stage, which the origin's guard refused.

**Fix.** The rehearsal, which discloses nothing, allows staged files. The addition that follows is guarded as before.

**Test.** `TestWhenSpreadCarriesOnPastItsOwnStageThatNeverSpread`.

**Cost.** None.
