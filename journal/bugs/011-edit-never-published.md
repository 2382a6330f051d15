# 11. An edit is never published

State: fixed

**Found by** the project's own journal or manual, and reproduced by a model on 0.4.0.

**How it showed** An index that was written through a mapping, or that came in a reproducible image, kept its fingerprint and was never sent.

**Cause** A write to a page that is already dirty moves no time. Two images can agree in times, inodes and sizes.

**Fix** A scan starts writing a file's pages back before it reads them, so the next write faults and moves the change time. No fingerprint is trusted on tmpfs, which
writes nothing back, or if its change time is in whole seconds.

**Test** `TestAnEditThroughAMappingIsSeen` and `TestAChangeTimeInWholeSecondsProvesNothing`. Both were seen to fail without the fix. The cases
mmap-edit-never-published and image-fingerprints-collide pass.

**Cost** One more system call for each folder and each file read; on overlayfs that [waits for the file to be written](new-mmap-edit-lost-on-volatile-overlay.md). On tmpfs and with whole-second times, every scan reads every
file.
A first publish of 30,000 files that had just been written took 1.1 to 1.4 s against 0.8 s, on a busy machine; a scan with no change took the same.
A tester saw a first publish on overlayfs take five times as long.

**What failed, and wrong guesses** Dropping whole-second fingerprints only when a link moves would miss a second image that is mounted in the same place.

**For the changelog** Edits made through a memory mapping, or in images with fixed times, could go unpublished for good. `publish TREE --sync --base N --dry-run`
lists what differs.
