# Sound tars are refused

State: partly fixed (xz with a filter is refused, with the way on)

**Found by** a model that tested this round's code independently.

**How it showed** Tars from pzstd, from xz with a filter for executables, with an ignore file stored twice, or with a hard link to an excluded member exited 1.

**Cause** Each was a form that the reader didn't know.

**Fix** It knows three of them. The xz decoder has no such filters, so the error now says to pipe the tar through its decompressor. Accepting it would
take a second xz decoder, or our own filter for each processor, to spare a refusal that loses nothing and has a way on. `mikelolasagasti/xz` 1.0.1
has seven such filters, but not the one for ARM64, and would be a second decoder beside the one that the search for keys needs.

**Test** `TestUnusualTarsAreAccepted` and `TestAnIgnoredMemberNeverLeavesThePublisher`. Neither passes without the fix. The tester's script still shows the xz tar,
as does `TestKnownAnXzTarWithAFilterIsAccepted`, an expected failure.

**Cost** None.

**For the changelog** Tars from pzstd, and hard links to ignore files or to excluded members, are accepted.
