# The mount refuses `cp` as a script's last command

State: fixed

**Found by** a model's independent test of the fixes for 0.4.0.

**How it showed** `ESTALE` from a first mount.

**Cause** The first fix for [a restart of the mount](new-rsyncd-mixes-after-mount-restart.md) refused any copier older than the mount, and `exec`
keeps the shell's start time.

**Fix** The mount notes each copier's version in the state folder, and the next mount goes on with it. Nothing is refused.

**Test** `TestAShellThatIsOlderThanTheMountCanBecomeACopier`. Seen to fail without the fix.

**Cost** One small write for each copier process.

**For the changelog** None: 0.4.0 didn't have it.
