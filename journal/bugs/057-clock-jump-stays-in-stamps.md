# 57. One wrong clock leaves every later time in the future

State: fixed

**Found by** the project's own journal, and reproduced by a model on 0.4.0.

**How it showed** After one publish under a leader whose clock was a year ahead, every later file's `Last-Modified` was a year ahead.

**Cause** A stamp is the leader's time, or a second past the last stamp if that is later.

**Fix** The leader reads the other members' clocks when it takes the lead and every 5 s, and carries the readings forward on its monotonic clock. If its own is
over a minute from the median, it uses the median, and of two the earlier. With no member to ask, the publisher's clock is the second.

Stamps that are already in the future stay there: stock tools and conflicts need them never to fall.

**Test** `TestOneWrongClockMovesNoStamp`, seen to fail without the fix. The case clock-jump-stays-in-stamps passes.

**Cost** A new call between nodes, and `sent` in a publish request, which 0.4.0 ignores. Where only two clocks are known and one is behind, a stamp is early,
though still later than the last.

**For the changelog** One origin node's wrong clock no longer moves modification times. Times that 0.4.0 put in the future stay ahead until that date.
