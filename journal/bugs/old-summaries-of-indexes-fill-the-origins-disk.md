# Old summaries of indexes filled the origin's disk

State: fixed

**Found by** a model that looked at what the index check keeps on disk.

**How it showed.** After 60 publishes of a list of 200,000 packages, `indexes/` had 178 MB of a 200 MB disk, and publishes exited 1. 0.8.0 kept none.

**Cause.** Each version's summary stayed for an hour, in case a request or a stage needed it.

**Fix.** A summary is marked when its list is replaced, or comes from a dry run. Once the marked ones pass 16 MiB, those that the head has no use for go.

**Test.** `TestTheSummariesOfReplacedListsGo`.

**Cost.** Those of requests that were refused still stay for an hour.

**Not built.** A shorter wait, or a bound that drops the oldest, would take the summaries of a large import before it lands.
