# `takedown` said that all had complied, though some servers are in no report

State: fixed, for every server that is given a key; no fix is possible for the others

**Found by** the project's own manual.

**How it showed.** It printed `4 of 4 servers have complied` while a cache, an export, a redirector, a mirror with no key or a CDN might still give the file, and a backup had it.

**Cause.** The origin knows only of its nodes and of mirrors that have a key. The others read it anonymously.

**Fix.** The report says what it doesn't cover. That ends the false impression, and no more: to count caches and exports they would need keys and check-ins, which is a new feature, and was not built. Anyone may run one without, so no count can be whole.

**Test.** `cmd/slipway/testdata/takedown.txt`. `TestKnownATakedownsReportCountsACache` shows what remains.

**Cost.** Two lines on standard error.

## In 0.9.0

[Redirectors with a key](takedown-succeeds-while-a-redirector-gives-the-file.md) are counted. So is an export with `--report-key`, from `grant export`: it checks in as they do, and says that it has complied once no tree and no adopted folder has the file.
The flag is its own, since a host that also runs a mirror may have that mirror's key in `SLIPWAY_KEY`. An export that cron runs checks in at the end of each run, and is named as out of touch until then.

**Test.** `TestATakedownsReportCountsAnExportThatHasAKey`

**Cost.** `recover` asks about such an export among the silent mirrors.

**Why the rest can't be fixed.** A server with no key may read only from mirrors, or have been cut off since before the order. The origin then receives the same messages whether it exists or not.
To count anonymous check-ins would let anyone keep every report from being complete.
