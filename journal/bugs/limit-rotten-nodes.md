# Nodes whose copies have rotted count as sound

State: partly fixed (rot since the last reboot goes unseen until a read or the scrub meets it)

**Found by** the project's own journal, and reproduced by a model on 0.4.0.

**How it showed** Two of three nodes each came back with a flipped bit in the same file, and showed as followers. The third was given a new disk, and the file
was lost.

**Cause** A start checks the index and the packs' sizes, and reads no content.

**Fix** None. Hashing the store before a node counts would pass this very case, but it would keep a node out for as long as it takes to read 400 GB after each
reboot, and a bit can flip just after it is read. No check can make "sound" true at the moment when the operator acts on it. Two damaged disks of three are also
beyond the promise. The scrub bounds how long rot goes unseen, and `slipway verify` on a stopped follower checks it on demand.

Since 0.6.0 the file is [repaired from a mirror](v5-08-origin-never-repairs-from-mirror.md), and `status` gives the age of each node's scrub.

**Test** `TestNodesWithRottenCopiesDoNotAllCountAsSound`, which is expected to fail.

**Cost** None.

**For the changelog** Known issue: a node's status says nothing of rot that no read or scrub has met. Keep a node's old disk until its replacement has caught
up.

## In 0.7.0

The choice above was a false one: a node needn't stay out while it reads. After any start without a mark it now hashes its store at 64 MB/s beside its work, repairs what it finds, and meanwhile `status` says to replace no other disk. The case passes.

We considered making `member remove` wait for a fresh scrub. But a disk is replaced with no command, and the removal of a dead node must not wait hours.
Rot on a running node still waits for a read or the slow scrub, which the expected failure shows.

**Test** `TestARebootedNodeFindsAndMendsItsRot`.

**Cost** Under two hours of reading for 400 GB, after each reboot.
