# A tree's token gets into its published list of checksums

State: fixed

**Found by** a model that tested the core under load.

**How it showed.** A job that never checked out listed its tree with `find -type f`. From its third run on, the list named the token, which is never published.

**Cause.** [The fix for restored trees](restored-tree-deletes-published-files.md) wrote a file into trees whose jobs know nothing of tokens.

**Fix.** A token that a publish makes is an empty folder. An extended attribute would survive `rsync --delete` from an old copy, and so show nothing.

**Test.** `fresh_folder.txt`.

**Cost.** A cache that drops empty folders loses the token, and its tree then needs `--base` or `--allow-undo` to delete.
