# A revert's id ignores --run-in

State: fixed

**Found by** a model that tested the core under load.

**How it showed.** A revert under a used id with another `--run-in` exited 0 and published nothing.

**Cause.** The digest had the command but not its folder.

**Fix.** It has both.

**Test.** `revert_rerun.txt`.

**Cost.** None.
