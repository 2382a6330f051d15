# apt that came by HTTP is sent to an HTTPS mirror

State: fixed

**Found by** a model that tried what other redirectors' users have reported.

**How it showed.** A system with no certificates, as Debian's container image is, could install nothing.

**Cause.** A request by HTTP could be sent to any mirror.

**Fix.** By a model. apt's goes only to an HTTP mirror, or is served here, unless `--https-only` is set. Other clients are still sent to either: dnf, pacman and conda come with certificates.

**Test.** `TestAptThatCameByHTTPIsNotSentToHTTPS`, seen to fail without the fix.

**Cost.** A mirror is listed with one URL. If all are HTTPS, the redirector itself sends every package to apt's `http://` lines. curl or wget with no certificates still fails at an HTTPS mirror.
