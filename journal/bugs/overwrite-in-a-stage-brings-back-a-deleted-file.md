# An overwrite in a stage brings back a deleted file

State: fixed

**Found by** a model that followed up a fuzzer's lead.

**How it showed.** A file that the stage replaced was deleted. Its builder staged another build with `--overwrite`, and the landing put the file back.

**Cause.** A source with no base expects nothing at its paths, which counted as having seen the deletion. So did a base from before the file existed.

**Fix.** An absent path is accepted only by a base from after the stage saw the file. See [the design](../accepted-versions.md).

**Test.** `TestLandingsIDsAndEmbargoesAgainstAModel`.

**Cost.** A working copy can't accept a deletion, since it doesn't say which version it has. Take the path out first.
