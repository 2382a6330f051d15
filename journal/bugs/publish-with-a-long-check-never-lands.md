# A publish with a long check never lands

State: fixed

**Found by** a model that read the origin's core.

**How it showed.** A `--check` outlasted the time for which the origin keeps an idle upload. Each of ten attempts uploaded, checked, and lost the upload again.

**Cause.** The publisher renewed its request's id, but not its upload.

**Fix.** Renewing keeps the upload too, except while a takedown or a full disk waits for it.

**Test.** `TestARequestThatIsKeptOpenKeepsItsUpload`, with and without renewal.

**Cost.** A check that hangs keeps what the origin has stored since, as a slow upload does.
