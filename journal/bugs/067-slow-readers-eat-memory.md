# 67. Anonymous slow readers take a server past its memory

State: fixed

**Found by** a model's independent test of 0.4.0.

**How it showed** Slow readers of `/watch` took a mirror to 450 MiB, and of `/watch` or `/fleet` an origin node past 1 GiB.

**Cause** Each held a body of its own, which no limit counted.

**Fix** Node sets count once each against 8 MiB, however many watchers share one; past that a watcher gets none, and fetches them by hash. At most
eight are built at once. `/fleet` takes a status page's place. From reading the other routes: the status page gathered its data before it had a place,
a lookup's list of what it had sent had no bound but the reply's, and slow readers could keep any number of old mirror lists.

**Test** `TestSlowWatchersHoldBoundedMemory`, `TestSlowReadersOfTheFleetAreFew`, and the three of `serve/memory_test.go`. Seen to fail without the fix. The cases pass, at 104 MiB on the
mirror and 255 and 200 MiB on the origin node.

**Cost** Two hosts that read slowly could then make `/fleet` answer 503, and so fail `status` and `watch`. Since 0.7.0 its replies share one body a second and take no place. Past 1 MiB of old bodies for each
200 MiB of memory, a reply gets a minute. `TestSlowReadersOfTheFleetShareOneBodyAndKeepNobodyOut` replaces `TestSlowReadersOfTheFleetAreFew`, which required the 17th reader to be refused.

**For the changelog** Slow readers of `/watch` and `/fleet` could exhaust a server's memory.
