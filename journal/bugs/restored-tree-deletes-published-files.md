# A restored tree that was never checked out deletes published files

State: fixed

**Found by** a model that tested the faults that the journal and manual record.

**How it showed** A tree that was never checked out and is restored from an old cache deletes an acknowledged package with exit 0.

**Cause** Only `checkout` wrote a token.

**Fix** A second publish writes [the token](../copy-tokens.md#trees-that-only-publish) too.

**Test** `fresh_folder.txt`.

**Cost** An rsync master gains `.slipway-copy`, and a job that fills its tree by `rsync --delete` must exclude that. A restore in place between a tree's first and second publishes is caught only [if it makes the folders anew](new-slot-checked-out-before-flip.md).
