# `recover` watches before it signs

**Problem.** `recover` asked only origin nodes whether the old origin worked. Beside a majority that it couldn't reach it went on, even when a mirror
that it asked had that majority's fresh heartbeats. A publish that the majority then acknowledged was missing from the recovered origin.

**Rule.** If the nodes that gave no log could be a majority, `recover` asks the servers that answered every 5 s, until 75 s after its survey. Fetching counts towards that time.
It refuses if one has a verified heartbeat that is later than any in the survey. `--stolen` skips this, since a thief can sign heartbeats.

**A wrong guess.** [The lease's page](left-behind-lease.md) took a wait to gain nothing. But a node that is stopped or paused for 70 s (`replica.MarkLifetime`) is unproven,
and then needs every voter or the admin's word. So the wait also fences such nodes, and its length is derived from that constant.

| Option | Why, or why not |
|---|---|
| Judge a heartbeat's age, with no wait | It trusts two machines' clocks, refuses just after a real loss, and fences no paused node. |
| Refuse when any one mirror's heartbeat advances | A mirror that catches up from another would refuse a sound recovery. |
| Refuse when the newest of all advances (chosen) | It costs up to 75 s, only when a majority is given up. Heartbeats come every 30 s. |

`--watch` shortens it, for an admin who knows that the machines are gone. Drills pass 0, which keeps their old nodes able to go on: the harder case for the other fences.

**Not built.** `recover` doesn't hand mirrors its key list or require nine tenths of them, and old nodes' changes return as a tar, not as a stage.
So the mirrors' lease and the publishers' wait stay. A majority that reaches none of the mirrors that `recover` hears is not seen.
