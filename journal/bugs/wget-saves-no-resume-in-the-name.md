# wget saved a download as `NAME?no-resume`

State: fixed

**Found by** a model that tested clients and connectors. No release had it.

**How it showed.** With `--trust-server-names`, for a path that had changed.

**Cause.** [An earlier fix](wget-resume-splices-through-redirector.md) gave every client the query.

**Fix.** wget 1's GET gets none. It brings any range with that GET, and resumes at the mirror only after a HEAD.

**Test.** `TestDownloadersFollowALastingLinkAndNeverSplice`.

**Cost.** None.
