# A slow clock vouches for a restored disk

State: fixed

**Found by** a model that read the witnesses' code. No release has it: [an earlier fix](dead-spare-source-blanks-latest-after-a-reboot.md) caused it.

**How it showed.** A site with one stale source and one dead was restored, and booted with its clock ten minutes slow. `/latest` went from 3 to 2.

**Cause.** The stale source's last heartbeat was dated after the start, by that clock.

**Fix.** The usual way out of that doubt [needs no clock](restored-mirror-takes-a-bursts-stamp-for-news.md) now. Heartbeats remain for sources that carry no questions. It takes two that are dated after the start, and come at least 10 s after it and after each other.

**Wrong guess.** That two were enough. Two stale sources have two, and a slow clock flatters both. We then refused any that was dated ahead, which [left a slow clock no way out](slow-clock-and-a-dead-spare-blank-latest-behind-an-old-source.md).

**Test.** `TestWhatIsDatedAheadOfAMirrorsClockIsNoNews` in `internal/mirror`.
