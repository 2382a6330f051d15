# A full state disk stops the mount's copiers

State: fixed

**Found by** a model's independent test of the fixes for 0.4.0.

**How it showed** rsync, `cp` and `tar` got `EIO` on `latest`.

**Cause** [Noting a copier's version](new-rsyncd-mixes-after-mount-restart.md) made a new file each time.

**Fix** The mount takes 64 KiB when it starts, and writes over that. If even that fails the copier is still refused, since it could mix versions after
a restart.

**Test** `TestACopierKeepsItsVersionWithTheStateDiskFull`. Seen to fail without the fix.

**Cost** None. The write is no longer synced.

**For the changelog** None: 0.4.0 didn't have it.
