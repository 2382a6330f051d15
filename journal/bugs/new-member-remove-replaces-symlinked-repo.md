# `member remove` replaces a symlinked `repo.toml`

State: fixed

**Found by** a model's independent test in the last round.

**How it showed** The copy that was handed out still named the removed node.

**Cause** The new file was renamed over the link.

**Fix** `repo.toml`, nodes' configs and `root.key.lists` are written at the link's target.

**Test** `TestMemberRemoveWritesThroughASymlink`. Seen to fail with the fix taken out. The tester's script passes.

**Cost** None.

**For the changelog** Commands that rewrite `repo.toml` follow a symlink. If yours was one, check that it still is.
