# Where did 0.8.0's manual contradict itself, and which side was right?

A model that wrote none of it listed 14 places. Another read each against the code. In most, a guide had dropped a condition that its reference kept.

| Subject | What was true | Settled by |
|---|---|---|
| Exceptions to *Whole* and *48 hours* | A mirror at its monthly limit gives 503, as its volunteer asked. | The README names that, and all the ways to lose a publish. |
| Write-once paths | The origin remembers about 130,000 deletions, and a redirector distrusts the rest. | The guide says so. |
| Embargoes | Only a key that may read the staged path is refused. To refuse others would confirm a guess at a secret file. | The guide says so. |
| Forms of an index | Several weren't read. | The product: one judge reads them. |
| Memory | Patches passed a mirror's `memory`, and indexes a node's 1 GiB. | The product. A node's memory still grows with its versions, which the guide now says. |
| The order of an upgrade | There were three. | There is one. |
| Nodes left behind | Behind a cut they can acknowledge, and a missed mirror is a false witness. | Both pages say so. |
| Redirectors | A frozen one stalled its clients, and a lone one's floor is in `--state`. | The product's watchdog, and the guide. |
| Old ids | Those that 0.7.0 had forgotten are refused. | The limits had it right. The other sentence is in 0.8.0's changelog, which stays as released. |
| Landings | A new index of 200,000 packages takes 4 s, and prepared files have the time of their preparing. | Both pages. |
| The origin's copies | About five, and more when cold or starved. | The page links to the measurements. |
| No stall | One run's 5.3 s was within the limit only after the machine's hiccups. | The table marks it, and far nodes are a known issue. |
| Takedowns | An export's download that has begun finishes. | The guide says so. |
| SIGHUP, services, who may do what, `revoke` after expiry | The code was right each time. | The guides. |
