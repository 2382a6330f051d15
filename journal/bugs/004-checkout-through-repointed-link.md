# 4. A checkout through a repointed link mixes two versions

State: fixed

**Found by** a model's independent test of 0.4.0.

**How it showed** With two slots behind one symlink, `checkout` exited 0 with parts of two versions, and the next publish undid an acknowledged one.

**Cause** Opening a working copy moved the record of the link's last target onto the new one, so all that this lacked counted as local edits.

**Fix** Only a publish moves a record (`Copy.Follow`). If the new target has an older record of its own, the publish refuses. See [records](../records.md).

**Test** `links.txt`. The script was seen to fail without the fix, at its first faulty step. The case checkout-through-repointed-link passes.

**Cost** Pointing a link back at a directory that has its own record needs `--sync --base N`. A checkout of a fresh snapshot through the link is an adoption.

**What failed, and wrong guesses** At first a publish with `--base` that changed no recorded path didn't note the link's new target, so the refusal came back. The
new script found it.

**For the changelog** `checkout` through a symlink that had been repointed could leave a mixture, which the next publish sent. Run `checkout --discard .` once in
each such directory.
