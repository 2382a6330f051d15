# A mount refuses a file that has just been restored

State: open

**Found by** `slipway-lab faults --far --afar --uploads --seed 57112`, in one of 17 runs. That one shared four cores with another.

**How it showed.** A takedown was lifted, and the bytes were published under a new name. 1.2 s after that was acknowledged, a mount with only one mirror gave "permission denied" for the old path in the next version.
Another mount read it there 0.25 s later, and the first did in a later version, 2.5 s later.

**Cause.** Not traced. The refusal took 0.3 ms, so it came from the orders that the mount held. The mark that a takedown is restored is a log entry of its own, so a guess is that the mount had the version before it had those orders.
The code allows that: `Session.CheckOrders` asks for a missed lift only if the entry is newer than the order, and an old path's isn't. A mount then hears of it from a reply's header, or by listening every 5 s.

**Fix.** None. To ask whenever the version is newer than the order would cost each refusal a round trip.

**Test.** None.
