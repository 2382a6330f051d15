# A slow clock vouches for a restored disk

State: fixed

**Found by** a model that read the witnesses' code. No release has it: [an earlier fix](dead-spare-source-blanks-latest-after-a-reboot.md) caused it.

**How it showed.** A site with one stale source and one dead was restored, and booted with its clock ten minutes slow. `/latest` went from 3 to 2.

**Cause.** The stale source's last heartbeat was dated after the start, by that clock.

**Fix.** The usual way out of that doubt [needs no clock](restored-mirror-takes-a-bursts-stamp-for-news.md) now. Heartbeats remain for sources that carry no questions. It takes two, each dated after the start and at most 5 s ahead when it comes.

**Wrong guess.** That two were enough. Two stale sources have two, and a slow clock flatters both. To pass now, both must be just as old as the clock is slow, to within the time since the boot.

**Test.** `TestWhatIsDatedAheadOfAMirrorsClockIsNoNews` in `internal/mirror`.
