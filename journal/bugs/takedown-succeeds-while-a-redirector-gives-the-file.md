# `takedown` succeeds while a redirector gives the file

State: fixed

**Found by** a model that reproduced a known bug.

**How it showed.** The report said that all had complied, while a redirector that was cut off gave the file.

**Cause.** A redirector never checked in.

**Fix.** With `--key`, from `grant redirector`, it checks in as an unlisted cache. The report counts it from the grant on.

**Test.** `TestATakedownsReportCountsARedirectorThatHasAKey`

**Cost.** `recover` asks about it among the silent mirrors.

The origin can't know of a redirector with no key, nor of [an export](takedown-report-leaves-servers-out.md).
