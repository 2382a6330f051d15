# What does a new client read while the mirrors are behind?

0.7.0 made a client with no floor take the origin's newest version, so that a job in a fresh container never reads less than the job before it.
A model's study of availability showed the cost: while the mirrors fetch a large version, `pin --for` lists only origin nodes. On release day every fresh container would install over the link that feeds the fleet.

| Option | Outcome |
|---|---|
| Every new client takes the mirrors' version, as in 0.6.0 | Brings back the job that reads less than the one before it. Slipway's own readers don't need it, since they fetch by hash. |
| List the mirrors for the newest version anyway | They refuse every URL of a version that they don't hold whole. |
| Wait for a mirror | Hours, on release day. |
| **Only lists for stock tools take the mirrors' version, for ten minutes** | Chosen. That is how long a client with a floor already believes a mirror. |

Only the last was built. Three details came out of it:

- A heartbeat can't date the mirrors' version, since a mirror that knows of a later one has that one's heartbeat. After a quiet hour its offer looks an hour old. The next version's stamp says when it was superseded.
- A folder that is new in the newest version, as a release's is, would be "not found". The newest is then taken.
- Plain `pin` shared its choice with `pin --for`, and so went back a version in our first run. They now differ.

We guessed that `cat` and `get` fetched their content from the origin too. They didn't: only their lookups went there. Those now go first to a mirror that is behind, which has a version's nodes long before its content.

With one origin node, and three mirrors at 1 Mbit/s that lack 60 MB, ten new clients each:

| | Before | After |
|---|---|---|
| `pin --for urls` lists | The origin | Three mirrors, then the origin |
| The same with the origin frozen, once | 10.0 s | 3.0 s |
| Bytes from the origin for `cat` of an unchanged small file | 6.2 kB | 3.5 kB |
| For `get` of an unchanged file of 8 MB | 5.9 kB | 3.5 kB |

What remains of those bytes is the head and the mirror list. Files that only the origin has still come from it, and so does everything for a stock tool once the mirrors are over ten minutes behind.
