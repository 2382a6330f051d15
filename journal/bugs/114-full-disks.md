# 114. Clean-up passes `--disk-limit`, and a full Btrfs volume can stay full

State: partly fixed (Btrfs remains)

**Found by** the project's own journal.

**How it showed** Rewriting a pack took up to 128 MiB more than the limit. On Btrfs, clean-up stopped once another program had taken the room that the reserve
gave up.

**Cause** The reserve was spent only when the disk itself was full. Btrfs needs free blocks even to overwrite.

**Fix** Compaction and the index's merges now count the limit as the disk's size, and spend the reserve first. Btrfs has no fix within a store: each way to
record an expiry or free a pack takes a block, the only blocks to be had are those given back to the file system, and any program may take them first. The
manual says to give a store its own volume there.

**Test** `TestCleanUpStaysWithinTheDiskLimit`, seen to fail without the fix. `TestAVersionExpiresOnAFullDiskThatCopiesOnWrite` simulates the Btrfs half,
and is expected to fail.

**Cost** A store at its limit writes its reserve again after a compaction.

**For the changelog** Rewriting a pack no longer takes a mirror past `--disk-limit`.

## In 0.7.0

A model went through it again, and built nothing. A catalog without copy-on-write would record the expiry, but compaction must write before it frees, and so must the origin's log. Refusing such volumes would stop stores that work today. If another program takes every freed block, as the test has it, no store can make progress.
