# `--delete` of a mistyped path says nothing

State: not a fault; it now warns

**Found by** a model, reading the code, and reproduced on the real programs. 0.4.0 does the same.

**How it showed** `publish --delete typo --base N` printed the head's number and exited 0, and the file that was meant stayed published.

**Cause** A deletion of what isn't there has nothing left to do. Exit 0 says that the head is as asked, which holds.

**Fix** The command names each such path on standard error. The status stays: a job that takes a new base for each try, as the manual's loop does, names a path that
its own last try or another machine has deleted, and the origin can't tell that from a path that never was once those versions have expired.

**Test** `undone.txt`, seen to fail without the warning.

**Cost** One more lookup for each path to delete.

**For the changelog** `publish --delete` warns of a path that the repository doesn't have.
