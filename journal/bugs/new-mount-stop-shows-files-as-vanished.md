# Between two mounts, rsync takes its files for vanished

State: fixed

**Found by** a model's independent test of the readers. 0.4.0 has it.

**How it showed** During a restart of the mount, an rsync 3.2.7 daemon that doesn't chroot said that 80 of 100 files had vanished. The client kept the
old version's, and exited 24, which scripts often take for success.

**Cause** The bare mount point answers `ENOENT`.

**Fix** Before it mounts, the mount puts a symlink `latest` that points to itself in the bare folder. It removes that when it ends, unless a copier is
still at work. rsync now gets `ELOOP`, and exits 23.

**Test** `TestACopierIsNotToldBetweenTwoMountsThatItsFilesHaveGone`. Seen to fail without the fix. The tester's case passes.

**Cost** `readlink latest` in the bare folder then prints `latest`, where it used to fail. That tripped a recorded run's parser; as a path it gives `ELOOP`.
After a kill, or a stop during a copy, the mount point isn't empty until a later mount ends. A mount point on a read-only disk gets no
symlink.

**Wrong guesses** Always leaving the symlink is simpler, but would break scripts that `rmdir` the folder afterwards.
