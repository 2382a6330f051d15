# One unreachable mirror makes `recover` give up all that are silent

State: fixed

**Found by** a model, on the real programs, with 602 mirrors' keys of which two were in use.

**How it showed** `recover` printed a line for each of the 602, and advised `--without silent-mirrors`. Nothing said that no mirror at all had answered, and the two had versions that the backup lacked.
With that flag only the state folder, which had seen those versions, stopped their loss. `--without NAME` was accepted and did nothing.

**Cause** There was one answer for all silent mirrors. Since [every key is asked about](recover-advises-up-to-after-one-mirror.md), a fleet with one mirror behind NAT needs it in every recovery.

**Fix** The question ends with how many mirrors answered. `--without` takes a silent mirror's name or URL, so a runbook can give up those that can never answer, and still be asked about the rest.

**Test** `TestRecoveryGivesUpOneSilentMirrorAndCountsTheRest`, seen to fail without the fix.
