# `--base` sends a working copy's outdated files

State: fixed

**Found by** a model that tested the faults that the journal and manual record.

**How it showed** --base on a working copy replaces another publisher's fix by a file that the copy never edited, with exit 0 and no --overwrite.

**Cause** Every file was sent, whatever the record said of it.

**Fix** A file that is as the record has it, where the head has something else, is refused. `--sync`, `--overwrite` and `--allow-undo` say that it is meant. So does the first `--base` after a recovery, which is how lost files are restored.

**Test** `outdated_base.txt`.

**Cost** The record is compared with the head, which walks the prefix's manifests if the copy was never checked out.
