# `takedown` said that all had complied, though some servers are in no report

State: partly fixed

**Found by** the project's own manual.

**How it showed.** It printed `4 of 4 servers have complied` while a cache, an export, a redirector, a mirror with no key or a CDN might still give the file, and a backup had it.

**Cause.** The origin knows only of its nodes and of mirrors that have a key. The others read it anonymously.

**Fix.** The report says what it doesn't cover. That ends the false impression, and no more: to count caches and exports they would need keys and check-ins, which is a new feature, and was not built. Anyone may run one without, so no count can be whole.

**Test.** `cmd/slipway/testdata/takedown.txt`. `TestKnownATakedownsReportCountsACache` shows what remains.

**Cost.** Two lines on standard error.

## In 0.9.0

[Redirectors with a key](takedown-succeeds-while-a-redirector-gives-the-file.md) are counted. Exports are not.
