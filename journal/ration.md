# Rationing the origin's copies

A mirror whose peers are slow can't tell whether they are bad or the whole fleet is starved. In the first case it should use the origin, and in the second it must not.

| Option | |
|---|---|
| Mirrors wait longer | Only moves the point at which the flood starts, and does nothing for mirrors on 0.4.0. |
| The leader hands out permits at check-ins | Too slow for the promised 10 s, and fails for mirrors with no key or while there is no leader. |
| The origin holds requests back | Thousands of open connections would crowd out readers. |
| A few mirrors at a time get a turn | Needs to tell mirrors of 0.4.0 apart, and a slow one could keep its turn for a day. |
| A limit on the rate | Bounds bytes a second, not copies, and slows a lone first copy. |
| **Count each object's copies, and refuse while many are starved (kept)** | Only the origin sees how many ask. It needs no agreement between nodes, and 0.4.0 already retries a 429. |

No rule can both bound the copies and feed everyone: if no relay passes anything on, each mirror needs a copy of its own. So the bound gives way when that is evident. That is when
a mirror has no working peer, when its peers have given it nothing for 20 to 60 s, and when the fleet has fewer than eight working relays.

## Who counts as starved

At first every mirror that asked was counted, and those of 0.4.0 were always rationed. Followers of dead or stuck relays then kept each other waiting. Now only a sign of working relays
counts: a relay that asks, or a leaf that peers have fed. Other mirrors are refused along with those, and never by themselves.

| Option that lost, on the simulator | |
|---|---|
| An offer counts as being fed | Stuck relays make offers, so their followers still waited 58 s. |
| One pause for the whole node, in place of each mirror's wait of a second | When the count lapsed for a moment, many leaves got through: 12.5 copies for 6.9. |
| No pause for the mirrors that aren't counted | With no seed alive they were served before the relays had been counted: 8.0 copies for 5.7. |

[Bug 81](bugs/081-starved-fleet-floods-origin.md) has the figures.
