# `--exclude` switches off a tar's ignore file

State: fixed

**Found by** a model that tested this round's code independently.

**How it showed** With `--exclude '.*'`, ignored files were published and `--sync` deleted excluded ones.

**Cause** The member was skipped before it was read as an ignore file.

**Fix** The first pass reads it whether or not it is left out.

**Test** `TestAnIgnoredMemberNeverLeavesThePublisher`. Seen to fail without the fix. The tester's script passes.

**Cost** None.

**For the changelog** An `--exclude` that matched a tar's `.slipwayignore` switched its rules off. Check what such publishes added and deleted.
