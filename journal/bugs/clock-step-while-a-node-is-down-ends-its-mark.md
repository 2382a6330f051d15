# A step of the clock while a node is down ends its mark

State: the product does as its manual says; the lab's judge doesn't allow for it

**Found by** `slipway-lab faults --seed 930104`, on an overloaded host.

**How it showed.** Publishes waited up to 9 s. Of five nodes one was dead, one was cut off, and three had been killed and restarted within 5 s. One of those stayed unproven, so there was no quorum until the dead one returned, 3.5 s later.
Nothing was lost. We first suspected [that day's change to the mark](fitting-mark-shows-one-version-less.md).

**Cause.** That node's wall clock was set back three days while it was down. A mark lapses when either clock has moved by over 70 s, since the monotonic one stands still while a machine sleeps.
So the node started as after a reboot. The judge takes a kill for a quick restart, whatever the clock did, and expected a quorum.

**Fix.** None. A step forward looks exactly like a sleep, and a step back could hide one. The judge could treat such a kill as a reboot, but that would loosen a fault test, and needs a second reader.

**Test.** The case "a machine that slept" in `mark_test.go` has the rule.
