# `recover` takes a version that expires meanwhile for damage

State: fixed

**Found by** a model's recorded fault run, which lost every origin disk under load, with 15 s of retention.

**How it showed** A recovery from one sound mirror refused until it was given `--without damaged-files`, for two versions whose retention had ended during its three seconds.
Fetching 400 GB takes hours, and a version expires every few minutes, so every real recovery from mirrors would have asked. That flag also accepts
damage in the newest version and the loss of the permanent record, so it must not become a habit.

**Cause** Versions are listed first, and fetched newest first. Any that then couldn't be made whole counted as damaged.

**Fix** For such a version, `recover` asks the server that listed it for its root again. If that gives 410, the version is reported as expired, with no question. Any other answer, or none, still asks.
Asking every server was rejected: among 600, one is always silent. A server that lies can thus hide the question, but only about a version that nobody gave whole.

**Test** `TestARecoveryAsksNothingAboutAVersionThatExpiresWhileItFetches`. Seen to fail with the fix taken out.

**Cost** One request for each version that isn't whole.
