# A full copy-on-write disk forgets the month's traffic

State: fixed for a restart; a reboot on a disk that takes no write at all still forgets

**Found by** a model that [crossed the volunteers' features](../crossing-volunteer-features.md), in 0.8.0.

**How it showed.** On a disk that takes no write at all, a restart forgot what had been sent since it filled.

**Cause.** The count had no other place.

**Fix.** While it can't be saved, it is kept beside the marks, in memory. The origin's count was the other option, but it knows only of servers with a key, and only what they send.

**On a real Btrfs** we meant to mark the file as not to be copied on write, and [tried it first](../experiments/full-btrfs). There was no need. With its data full, the volume took a new file of that size. With its metadata full too it refused that, but took the write in place that the server falls back on, marked or not. ZFS wasn't tried.

**What remains** is a disk that takes nothing, such as one that has gone read-only. No place on that machine outlasts a reboot then. To stop serving whenever the count can't be saved would keep the limit, but a full disk must not stop a mirror.

**Tests.** `TestTheCountOutlastsARestartOnADiskThatTakesNothing` in `internal/serve/quota`. `TestKnownTheCountOutlastsARebootOnADiskThatTakesNothing` is an expected failure.
