# An rsync connection mixes versions across a restart of the mount

State: fixed

**Found by** a model's independent test of 0.4.0, while the known bugs were being fixed.

**How it showed** A daemon that doesn't chroot exited 0 with files of two versions.

**Cause** Each rsync process's version was kept only in the mount's memory.

**Fix** The versions are also kept in the state folder, where the next mount on that folder finds them. `cp`, `tar` and a few other programs that end
with their one walk now count as copiers too, which mends the case walker-of-latest-mixes: a request to the mount does name a process. A script that
runs many commands, and a daemon that the mount can't see, still need `realpath`.

**Test** `TestACopyKeepsItsVersionThroughARestartOfTheMount`, `TestLatestStaysPutForOtherCopiers`. Seen to fail without the fix. The tester's script
passes.

**Cost** One small write for each copier process.

**What failed, and wrong guesses** The first fix refused every copier that was older than the mount, [which hit plain
scripts](new-mount-refuses-last-command-of-script.md).

**For the changelog** `cp`, `tar` and `find` on the mount's `latest` get one version, and rsync keeps its version through a restart of the mount.
