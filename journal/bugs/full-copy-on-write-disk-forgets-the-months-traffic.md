# A full copy-on-write disk forgets the month's traffic

State: fixed for a restart; a reboot on such a disk still forgets

**Found by** a model that [crossed the volunteers' features](../crossing-volunteer-features.md), in 0.8.0.

**How it showed.** On a disk that takes no write at all, a restart forgot what had been sent since it filled.

**Cause.** The count had no other place.

**Fix.** While it can't be saved, it is kept beside the marks, in memory. The origin's count was the other option, but it knows only of servers with a key, and only what they send.

**Test.** `TestTheCountOutlastsARestartOnADiskThatTakesNothing` in `internal/serve/quota`.
