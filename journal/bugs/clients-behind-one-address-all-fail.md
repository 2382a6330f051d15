# Clients behind one address all fail on a limited link

State: fixed

**Found by** a model that tested 0.6.0 under stress.

**How it showed.** On a busy mirror with `upload_limit`, 300 clients behind one address got 3% of the link, and none got its 100 kB. Their abandoned requests filled the server.

**Cause.** An address's share was counted in writes, and theirs were a quarter of others' size. Its turns were reckoned as if each other host had one download. A request kept its place in line after its client had gone.

**Fix.** A turn is worth as many bytes as other hosts' are, and what one response leaves goes to the next. Turns follow the others' responses, up to four for each host. A client that hangs up leaves the line. All 300 were served in 21 s. A first try gave each turn the largest step, which took 37% of the link from hosts with smaller writes.

**Test.** `TestACampusGetsItsThirdWithSmallWritesToo` and `TestAnAbandonedResponseWaitsForNoTurn` in `internal/serve/uplink`.

**Cost.** A greedy host now gets its full third too.
