# Folders that stay hide a mass delete

State: fixed

**Found by** a model's independent test of 0.4.0, in this round.

**How it showed** `--sync` from a build that had made its folders and no files deleted 20 of 21 files, with exit 0 and no `--allow-mass-delete`.

**Cause** The origin compared deleted entries with covered entries, and folders are entries. Only a working copy counted files.

**Fix** The origin also refuses a publish that deletes over half of the files and symlinks that it covers. It reads only what is deleted, and the tree as far as
twice that many files.

**Test** `TestFoldersThatStayDoNotExcuseFilesThatGo`, seen to fail without the fix. The tester's script passes.

**Cost** Deleting a folder reads all of its manifests. Some deletions that passed now need the flag.

**For the changelog** A tar, `--sync` or `--delete` that removes over half of a prefix's files now needs `--allow-mass-delete`, even if the folders stay.
