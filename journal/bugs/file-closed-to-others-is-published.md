# A file that is closed to others is published

State: fixed

**Found by** a model that reproduced [a known limit](v5-21-closed-folder-goes-public.md).

**How it showed.** An image of mode 0600 in an open tree, as an rsync master keeps one before its release, was published with exit 0.

**Cause.** Only folders' modes were looked at, since any index that is written by `mkstemp` is closed too.

**Fix.** A closed file is refused as a closed folder is, from a tree or a tar. The table of names exempts indexes, signatures and lists of hashes.

**Test.** `private_folder.txt`, in place of an expected failure.

**Cost.** A job that writes other files with mode 0600 or 0640 into an open tree must now open them, or give `--allow-private`. A source that is closed throughout still passes.

**What failed, and wrong guesses.** A Slipway key is closed too, and at first got this refusal, whose advice is to open it. Two old tests caught that. A small closed file is now searched first.
