# `recover --dry-run` refuses at random beside a working origin

State: fixed

**Found by** a model's independent test in the last round.

**How it showed** 5 of 20 rehearsals exited 6, since the state folder had seen a later version than any server.

**Cause** The folder was read after the servers were asked, and a publish had used it in between.

**Fix** A dry run reads the folder first.

**Test** `TestARehearsalIsNotRefusedForAPublishMadeMeanwhile`, seen to fail without the fix. The tester's script passes.

**Cost** None.

**For the changelog** Nothing: no release had `--dry-run`.
