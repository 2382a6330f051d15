# A sync that excludes a path vouches for it in a refilled tree

State: fixed

**Found by** a model that tested [tokens](../copy-tokens.md) before their release.

**How it showed** A working copy was restored from a backup that lacked an acknowledged file in `pool`. `publish --sync --base N --exclude pool` ended the refusal,
and the next plain `publish` deleted that file, with exit 0.

**Cause** Any sync that landed counted as making the repository equal to the tree. It does so only where it looks.

**Fix** A sync ends the refusal only if it sends or deletes every recorded path. Otherwise a `checkout` must follow, which names the excluded paths that differ, and passes if none does.

**Test** The end of `testdata/token.txt`, which was seen to fail.

**Cost** One more command for a refilled tree that excludes paths which it once checked out or published.
