# A cached checkout on a new runner brings back a deleted file

State: fixed

**Found by** a model that tested stages and the other tools of release engineers.

**How it showed** A checked-out tree that is restored from an old cache on a runner with no state folder publishes with exit 0, token and all, and brings back a withdrawn package.

**Cause** A tree's token was ignored if there was no record.

**Fix** Such a tree is refused until a checkout adopts it, or `--base` is given.

**Test** `token_without_record.txt`.

**Cost** A working copy that is moved or copied needs the same.
