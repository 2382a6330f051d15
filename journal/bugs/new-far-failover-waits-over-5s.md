# Across regions, a publish waits 5.3 s when the leader goes dark

State: open

**Found by** `slipway-lab faults --far --farm 24 --seed 3`, on four cores.

**How it showed** The leader went dark 0.35 s into a burst, and the election took 2.9 s. Most of the burst was acknowledged after 3.9 s, and two publishes after 5.1 and 5.3 s. The limit is 5. Nothing was lost.

**Cause** Not traced. The times fit uploads that only the old leader had: the new one waits 0.7 s for it (`timeToResend`), and then the publisher settles, begins again and uploads.
Leaving out that wait could fail a publish from a pipe, which can't upload twice.

**Test** None but that run. On seed 2 the judge's search for an order gave up after a minute; the 517 acknowledged publishes there were numbered in real-time order.

**Also seen** `slipway-lab faults --stages --seed 6`, with the nodes side by side, decided no publish for 6.2 s. That wasn't traced either, and may have another cause.
