# 41. A deletion or revert through a symlink does nothing

State: fixed

**Found by** a model's independent test of 0.4.0.

**How it showed** `--delete stable/x` and `revert --prefix stable/main` exited 0, and the file was still served.

**Cause** Nothing lies beneath a symlink, so the work counted as done.

**Fix** The publisher refuses such a path, also in a list.

**Test** `undone.txt`. The script was seen to fail without the fix, at its first faulty step. The case undo-through-symlink-does-nothing passes.

**Cost** A publish with `--delete` looks its paths up in the head.

**For the changelog** A path to delete or revert that leads through a symlink is now refused. Check that such deletions by 0.4.0 took effect.
