# `--sync` from a failed `tar` deletes files

State: fixed

**Found by** a model that tested the faults that the journal and manual record.

**How it showed** --sync from a piped tar that could not read one package deletes that package under its index, with exit 0.

**Cause** A `tar` that can't read a file still ends its archive properly, and a pipe carries no exit status.

**Fix** `--sync` takes a tar only from a regular file.

**Test** `sync_pipe.txt`.

**Cost** `curl | slipway publish --tar - --sync` must write a file first.
