# A restored mirror takes a burst's stamp for news

State: fixed

**Found by** a model that read the witnesses' code with bursts in mind. No release has it: [an earlier fix](dead-spare-source-blanks-latest-after-a-reboot.md) caused it.

**How it showed.** A site had two sources. One was stale, and the other down. The site was restored, and `/latest` went from 106 to 101.

**Cause.** A version that was dated after the mirror's start passed for one that was published since. But a stamp rises by a second for each change of a path, so after a burst old versions are dated ahead. One heartbeat counted in the same way, and a slow clock flatters an old one.

**Fix.** No stamp counts. A source [carries a question to the origin](../rebooted-mirrors.md#the-origin-behind-every-source), which answers with a head that a quorum has confirmed, and that needs no clock. For sources that carry nothing, such as 0.8.0's, it takes [two heartbeats that come apart](slow-clock-vouches-for-a-restored-disk.md).

**Test.** `TestWhatIsDatedAheadOfAMirrorsClockIsNoNews` in `internal/mirror`.

**Cost.** With a dead spare, the wait after a reboot fell from up to 40 s to one question. It is a minute or more if the live source or the origin runs 0.8.0.
