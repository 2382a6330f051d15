# `recover` without `--repo` ignores the state folder

State: fixed

**Found by** a model's independent test of this round's fixes.

**How it showed** With `repo.toml` only beside the config, `recover --state` dropped an acknowledged version without asking.

**Cause** The state folder was opened with the file from `--repo`, and every error was dropped.

**Fix** It is opened with the repository that the recovery has found. A folder that exists and can't be read is refused too, until `--without acknowledged-versions`.

**Test** `TestARecoveryReadsTheStateFolderWithoutBeingGivenRepo`, seen to fail without the fix. The tester's script passes.

**Cost** One more refusal, for a damaged state folder.

**For the changelog** `recover` asks before it drops a version that the state folder has seen, with or without `--repo`.
