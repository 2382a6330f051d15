# Setup again keeps the old servers

State: fixed

**Found by** a model that tested clients and connectors.

**How it showed** After `setup` is run again with another --mirror, apt and pacman go on downloading from the old one until the next update.

**Cause** internal/distro/setup/pin/pin.go, Folder.Renewal takes its servers from the pin's file, and doesn't compare them with the source's settings.

**Fix** By a model. A renewal drops the servers that `--mirror` or `--https-only` no longer allow.

**Test** `TestANewMirrorCountsBeforeTheNextUpdate`, seen to fail on 0.6.0.
