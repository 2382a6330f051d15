# Stamps that have run away have no way back

State: fixed for the nodes' clocks; a path that changes twice a second still runs ahead

**Found by** a model that read the code.

**How it showed.** After most clocks were in the future, every later file is dated there.

**Cause.** Stamps never fall: conflicts and `If-Modified-Since` depend on that.

**Fix.** The state now refuses a stamp that is an hour beyond both the logged clock and the head's (`TestAnAbsurdStampIsRefused`). The way back is not built: it must rewrite every entry's stamp, end all older bases, and get past mirrors and stock tools that hold later times.

**Test.** `TestKnownAPathThatChangesOftenDatesNoFileInTheFuture`

**Cost.** None.

## A second attempt

**Fewer run away.** If the members' clocks leap while the leader runs, as under a bad time server, it now has two witnesses against them: the time that it has counted since its start, and the publisher's clock. If those agree, the stamp follows them (`TestALeapOfEveryNodesClockDatesNoFileInTheFuture`, seen to fail before).
Neither will do alone. Counted time would never let a slow clock be corrected, and one publisher's slow clock would backdate its files. Refusing a leap until the admin confirms it would stop publishing after every long outage.
The cost: a publisher whose clock is still as slow as the leader's was at its start gets early stamps.

**Still open:** most nodes *start* with clocks up to a week in the future; and [one path that changes twice a second](../shared-stamps.md), where waiting for the next second would make the racers of a build farm miss their 5 s.

**Beyond a week, no longer.** A publish is refused if the origin's time is over a week beyond both the publisher's clock and the head's stamp (`TestNodesThatStartInTheFutureDateNoFileThere`).
So nodes that start in the future move no stamp by more than that. The cost: a publisher whose own clock is a week slow can't publish to a repository that has been quiet for a week.

**The way back** was worked through again, and not built. A takedown withdraws the entries up to its stamp, so every order made meanwhile would also withdraw what is published after a lift. And a tool or cache that holds the future time may take each new index for older until that date. So a way back trades a wrong date for stale content.

## A third attempt

**The nodes' clocks alone now move no stamp.** Each node keeps the latest time that something else speaks for: the head's stamp or a publisher's clock, carried on by its monotonic clock. If the members are over a minute beyond that, the stamp follows it.
So nodes that start in the future date nothing there, and need no way back. A publisher with a slow clock backdates nothing while the origin runs, since the time counted from the head's stamp is later. A prepared stage, which has no publisher, goes by the same time.
This replaces both rules of the second attempt, and its refusal is gone.

**Tests.** `TestNodesThatStartInTheFutureDateNoFileThere` now wants each publish to land within 5 s of the true time, with clocks an hour, six days and a year ahead. It took in the expected failure. `TestASlowPublisherBackdatesNoFileWhileTheOriginRuns` holds the other side.

**Cost.** A node that has just started can't tell how long ago the head was made. So until a publisher with a right clock comes, a slow one's files get its own time, or the head's if that is later. A single node always did that.

| What remains | Why |
|---|---|
| The publisher's clock is as far ahead as the nodes' | Every witness agrees, so it looks like a long outage. |
| One path changes over once a second | Two contents must not share a `Last-Modified`, which counts seconds. So n changes take n seconds of dates, and either wait or run ahead. To spare the other paths takes [a stamp for each entry](../shared-stamps.md), which a deleted path can't remember. |
