# A download named `.zstd` or `sources` keeps other downloads old

State: partly fixed

**Found by** a model that read [the fix for `.img.7z`](download-named-img-7z-keeps-other-downloads-old.md).

**How it showed.** After `disk.img.zstd`, `shim.efi.signed`, `latest.iso.aa`, `sources.tar.gz` or `index.html`, curl got the old `other.iso` until it had been silent for two minutes. 0.8.0 gives the new one.

**Cause.** Each name passed for that of a file which describes others.

**Fix.** By a model. The first three are now downloads.

**Why the others stay.** A page links to the downloads beside it, and a name that begins with `index`, `packages` or `sources` is often a list of them, as Hackage's `index.tar.gz` is. A name can't show which it is, and the other mistake would mix a list and its files.

**Test.** `TestTheUsualNamesOfChecksMayDescribeAnotherFile`, seen to fail without the fix. `TestKnownAnArchiveOfSourcesIsADownload` is expected to fail.
