# A change of mode with a new `--id` is refused after a recovery

State: fixed

**Found by** a model's independent test of this round's fixes. It came with the fix for ids that a recovery loses; 0.4.0 publishes it.

**How it showed** `recover` took a version from a mirror. A job with a new `--id` made one of its files executable, and exited 3, though no version had made that change.

**Cause** `state.ChangeDigest` left out the executable bit, so the change looked like the one that added the file.

**Fix** The digest covers the bit. It already covered the rest of what a publisher chooses: path, kind, content and link target.

**Test** `TestANewIDMayChangeTheModeOfAFileThatARecoveryTook`, seen to fail without the fix. The tester's script passes, and so do id-lands-twice-after-recover and id-relands-after-later-revert.

**Cost** A job that runs again and gives its file another mode now counts as [one that makes other bytes](046-id-lands-twice-after-recover.md), and lands. No release stored these digests.

**For the changelog** Nothing: no release had it.
