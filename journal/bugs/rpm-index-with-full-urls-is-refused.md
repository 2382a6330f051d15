# An rpm index with whole URLs is refused

State: fixed

**Found by** a model that compared the index guard with what the real tools read.

**How it showed.** `createrepo_c --location-prefix http://HOST/` was refused for a missing `repo/http:/HOST/…`.

**Cause.** Only `xml:base` counted as another server.

**Fix.** So does an `href` with `://`. A conda `base_url` that is relative no longer does: its names start there.

**Test.** `TestWhatClientsPassOverIsPassedOver` and `TestWhatTheToolsReadPasses`.
