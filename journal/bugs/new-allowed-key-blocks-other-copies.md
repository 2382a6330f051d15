# A file with an allowed key stops other copies' publishes

State: fixed

**Found by** a model, reading [the fix that added `--allow-key`](new-test-key-in-archive-blocks-publish.md), and reproduced on the real programs.

**How it showed** A working copy had checked out such a file. Once it was touched, every publish from there exited 2, though it changed only other files. On tmpfs,
where every file is read each time, so did `revert --run`.

**Cause** The search for keys is part of reading a file, and comes before the comparison with the record.

**Fix** A refused file of the recorded size is read again without the search, and passes if it is as the record has it. Such a file isn't sent.

**Test** `TestAnAllowedKeyStopsOnlyAPublishThatChangesItsFile`, seen to fail without the fix.

**Cost** A second read of that file.

**What failed, and wrong guesses** Comparing first would read every edited file of unchanged size twice.

**For the changelog** Nothing: no release had this.
