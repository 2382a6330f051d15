# A copy of a linked folder stays live

State: fixed

**Found by** a model that tested the leads that others had left.

**How it showed.** `cp current/ f43` copied the symlink with exit 0, so the branch changed with rawhide.

**Cause.** The final slash was dropped before the origin saw the source.

**Fix.** The request marks such sources, and the origin refuses any that is no folder. The marks are beside the list, so that a rerun is known by the same digest after an upgrade.

**Test.** `cp_linked_folder.txt`.

**Cost.** A bit for each copy.
