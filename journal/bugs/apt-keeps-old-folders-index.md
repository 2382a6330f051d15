# Apt keeps old folders index

State: fixed

**Found by** a model that tested clients and connectors.

**How it showed** After `setup apt` is run again with another --path (also after --remove), every `apt-get update` says Hit and exits 0 but keeps the old folder's index beside the new folder's files, so apt offers packages that 404 and misses the real ones.

**Cause** internal/distro/setup/apt.go, apt.install: the URI is slipway://NAME whatever the folder or the repository, and apt names its lists for the URI. So it takes the old folder's InRelease for this one's, sends its time in If-Modified-Since, and keeps it over any with an earlier Date.

**Fix** By a model. An update drops the source's lists unless the pin is for the same folder.

**Test** `TestAptLeavesTheIndexOfItsFormerFolder`, which fails on 0.6.0.
