# 17. `recover` silently misses versions that a running mirror has

State: fixed

**Found by** a model's independent test of 0.4.0, and in part the project's own manual.

**How it showed** Behind a limit on requests, with a mirror that only `repo.toml` names, or with a mirror that a thief had lured to the top of the range,
`recover` exited 0 without acknowledged versions.

**Cause** The survey dropped its errors, never read `repo.toml`, and counted down from the mirror's newest number whatever `--up-to` said.

**Fix** It reads `repo.toml`, starts at `--up-to`, and after a failure asks for one root at a time, with retries. A server that failed is given up only by name,
or with all the silent mirrors.

**Test** `TestRecoveryTakesNoFailureOfAMirrorForAnAbsence`, `TestRecoveryAsksTheMirrorsInRepoToml`. Seen to fail with the fix taken out. Starting at `--up-to`
is shown only by its case. The cases recover-behind-limited-mirror, recover-misses-new-mirror and up-to-misses-trusted-versions pass.

**Cost** With any listed mirror down, `recover` needs `--without silent-mirrors`.

**For the changelog** `recover` asks the mirrors in `repo.toml` too, and refuses while a mirror has failed to answer, until it is told to go without. Versions
that 0.4.0 missed must be published again.
