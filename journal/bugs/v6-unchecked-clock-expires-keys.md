# A new leader that has read no other clock ends keys by its own

State: fixed

**Found by** a model that listed what a leader dates, before expiring keys were released.

**How it showed** All three nodes rebooted, and one came up with its clock a year ahead. Whenever that one led, a key with an hour to live expired at once, and for good. A restart on very slow links did the same.

**Cause** A leader asks only proven members for the time, gave each 1 s, and went on whether or not any had answered.

**Fix** An answer now counts for 5 s. A leader that has none, and by whose own clock a key is due, proposes nothing until it has one. In 0.6.0 it waited only 10 s, and then went by its own.

**Test** `TestOneWrongClockEndsNoKeyAfterAPowerCut`, seen to fail with neither change, and with only the wait.

## In 0.7.0

After its 10 s the leader still went by its own clock, so this was not fixed. It now writes no entry while a key seems due and it has read no other clock. `TestALeaderThatReadsNoOtherClockEndsNoKey` shows that.
