# A machine with only IPv6 was sent to a mirror with only IPv4

State: fixed

**Found by** a model that tried what other redirectors' users have reported.

**How it showed.** About half of twelve such machines failed to install, and each kept to its mirror for an hour.

**Cause.** The client's address chose only a region.

**Fix.** Each mirror's and cache's name is resolved every 10 minutes. A client goes only to one that has an address of the family by which it came, and is otherwise served by the redirector. A client on loopback, and a name that has never resolved, rule nothing out.

**Test.** `TestAClientIsSentOnlyToAnAddressLikeItsOwn`, seen to fail without the fix.

**Cost.** Most clients that come by IPv6 have IPv4 too, and no request shows which. All of them now go to the mirrors with IPv6, in any region, or to the redirector if there is none. The manual says to give the redirector an IPv6 address only if enough mirrors have one.

**Weighed.** Putting the other mirrors last, and not leaving them out, would spare the redirector, but fail every machine with only IPv6 in a fleet with none. A name's IPv6 address is believed and not probed, since the redirector's own host may have no route there.
