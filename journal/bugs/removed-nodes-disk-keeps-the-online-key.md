# A removed node's disk keeps the online key

State: fixed (unless the admin gives `--keep-online-key`)

**Found by** a model that read 0.6.0's manual.

**How it showed.** After `member remove`, the key on that disk still signs valid roots, until `rotate`.

**Cause.** Every node has the one online key, and only the root key can replace it.

**Fix.** None without the root key. The removed disk has every secret that the other nodes have, so whatever they could sign to disown it, it could sign too. Needing the root key for a removal would make the replacement of a dead node wait for a safe. `member remove` says to run `rotate`. A standing problem in `status` would only be a warning, and a false one once the disk is wiped.

**Test.** `TestKnownARemovedNodesKeySignsNoLaterVersion`, expected to fail.

**Cost.** None.

**A second reading,** by a model that wrote none of this: it holds for today's format only. `member remove` runs with the admin key, which the removed disk lacks. Left to try: the root key delegates a plain rotation to the admin key, so that a removal rotates too; readers would need a new format of key list first. That was not built: the first removal would lock out every released client and mirror, and a stolen admin key could then sign versions.

## In 0.9.0

`member remove` now rotates. Without the root key it refuses before it changes anything, unless `--keep-online-key` says that the disk is destroyed or safe. So the unsafe way is no longer the default, and a dead node's replacement still needn't wait for a safe.

Rotation by the admin's key was weighed again, and not built. Its first use would lock out every client and mirror up to 0.8.0, so it could not be the default in this release. Such rotations would also be missing from `root.key.lists`, on which a recovery relies.

**Test.** `TestARemovedNodesKeySignsNoLaterVersion`, which replaces the expected failure. **Cost.** A script that removes a node with no root key at hand needs the flag.
