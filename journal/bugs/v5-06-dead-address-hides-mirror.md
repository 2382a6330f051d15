# One dead address hides a mirror from every safety check

State: fixed

**Found by** a model's test of 0.5.0.

**How it showed** A mirror's IPv6 address lost all packets. Nodes that a recovery had left behind never heard of it from that mirror, and acknowledged publishes that were then lost.

**Cause** The guard tried a name's addresses in turn, for 7 s each. Its callers give up sooner. Every other dial already used Go's dialler, which races IPv4 against IPv6.

**Fix** The guard checks all the addresses and then races them, 300 ms apart, also within one family. Handing the name to Go's dialler would have been shorter,
but that resolves it again, and the second answer need not be the one that was checked.

**Test** `TestADeadAddressDoesNotHideAHost`, seen to fail without the fix.

**Cost** A second connection is begun to a host that is over 300 ms away.
