# The mirror list's order

A mirror list doesn't go through the log, and readers order lists by the time in them. In 0.4.0 that was the leader's clock, and three faults froze the list:
a burst of changes, a slow clock and a crash. The time is now a counter that usually equals the clock.

| Rule | Why |
|---|---|
| The leader dates each list after the latest that it knows of. | No clock can then make a new list look old, and an old one can't be replayed. Mirrors and clients on 0.4.0 take any later list. |
| It signs one in every term, and a mirror sends it any later list. | It may have missed the last leader's last list. The note is signed, so a mirror can't push the time ahead. |
| A leader that a majority's clocks show to be slow goes by theirs, and signs again when its time jumps ahead. | Only clients may hold the last list. One fast clock still moves no date unless it leads. |
| A list over a minute ahead gives way to an origin node's. | One that the origin has forgotten, shown only to a client or a keyless mirror, would otherwise hold until that time. |
| A new key starts again from the clock. | So `rotate` clears a thief's list, and the effect of a clock that was fast. |

| Option that lost | Why |
|---|---|
| A sequence number in the note | A note has one encoding, so 0.4.0 would refuse every new list. |
| Lists in the log | An entry every 5 s in a large fleet, and a new command that must wait for every member's upgrade. |
| Dating lists after a heartbeat that is ahead | The leader can't tell its own slow clock from the last leader's fast one. See [what that broke](bugs/new-fast-heartbeat-dates-lists-ahead.md). |
| Refusing lists from the future | A client whose own clock is slow would have no list. |
| Waking every watch for every list | Freshness changes it every 5 s. Only a change of origin nodes can't wait. |

One case was left. A new leader with a slow clock may lack the last list, while only clients and keyless mirrors hold it.

## In 0.6.0 the log gives the date

The order that was wanted is key, Raft term, counter. A line for those would make every 0.5.0 client refuse the list. But the log has that order already, so the leader
commits a command with its time, and the state answers with that time or a millisecond after the last answer, whichever is later. Only the date goes in the log, not the list.
The objection above was overrated: the entry has about 100 bytes, and one cluster version now gates all new commands.

That deleted the first three rules' code: mirrors no longer send lists back, and no leader dates one again. An origin whose *log* went back, by a backup without `recover`, and whose clock
is also behind the lost lists, is no longer corrected by its mirrors. `rotate` or `recover` starts the dates again.
